# W66: removed files returned when their directory gained a file

**Found** by the third independent test of the clients; 0.3.0 has it too, and [W51](w51-removed-files-return.md) was incomplete. `--replace-dates` kept one of the three files of a loaded directory.
With a fourth file, the directory gave 550 baskets for 250.

**Cause.** The refusal required one file to equal all batches of the removed source, which a source of several files never does.

**Fix.** With the search of [W54](w54-interleaved-small-files.md), a file that equals a part of a removed source is refused by name.

**Cost.** Such a directory loads only after the removed files are deleted from it, or as a list of the other files. W54's limit of 20 baskets applies.

**Test.** `IngestCommandTest.removedFilesOfADirectoryDoNotReturnWithANewFile`.
