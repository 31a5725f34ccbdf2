# L31: the expiry of one file removed the other files of its directory

**Found** by the third independent test of the clients; 0.3.0 has it too. A file of 150 baskets without ids was loaded, and then its directory with two more files. A repeat of the first file was refused, and
the advised `expire --source` removed all 550 baskets.

**Cause.** An input continued the last source that it matched. That is right for a renamed and appended file, but a directory gave that source all its new files.

**Fix.** The source is chosen for each file: its new baskets continue the source that has its other baskets, and a new file gets the directory's. The output names the other sources.
A directory can now span sources more often, which needed two more changes:

- Two sources could match the same baskets, for example a new file of one basket that a loaded file has too, and each repeat would insert that file again. Overlapping matches are searched again together.
- An edit of the first file no longer differed from a source that the other files identify. The sources of the paths of a directory's files and subdirectories are therefore checked too.

**Not chosen.** The directory's source for all new baskets: a short appended part would be separated from its file, as in [W65](w65-appended-baskets-source.md).

**Cost.** The new files of a renamed directory get the new name's source, so its expiry needs both. Files that are listed with `--one-table` are still named after the first, and a concatenation cannot be told
from an appended file. Sources that were joined earlier stay joined.

**Tests.** `IngestCommandTest.newFileOfADirectoryDoesNotJoinTheSourceOfALoadedFile`, `appendedFileOfADirectoryContinuesItsSource`, and, against regressions,
`twoSourcesDoNotMatchTheSameBasketsOfADirectory` and `additionalRefusesADirectoryWithAnEditedFileOfAnotherSource`.

The same cause refused a repeat of `ingest dir/b.dat dir`, which `fileBesideItsDirectoryCanBeRepeated` covers.
