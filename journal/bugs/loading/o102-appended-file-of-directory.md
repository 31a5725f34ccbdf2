# O102: an appended file of a loaded directory is refused when it is listed

**Found by** the independent test of the last fixes of loading.

**How it shows.** A directory has files of 150 and 15 baskets without ids, and is loaded. The first gains 25 baskets. A command that lists both files is refused: "the input differs from the source".
So is one that lists only the first, whatever the size of the second. Nothing is inserted or lost, and naming the directory inserts the 25.

It is a bug, because the reference promises that an appended input is recognized under another name if 100 baskets match.

**Cause.** `SourceResolver.compareContent` accepts new baskets only if the input has every batch of the source: a missing batch may be an edited part of the same file.
Listed files divide a source only if each has 20 of its baskets, 8 of them different ([L45](l45-new-file-joins-source.md)).

**Failed attempt.** A smaller file got its batch if it had no other basket. That loaded both listed files. But a new file of one basket, equal to the directory's unlisted small file, was then skipped with status 0: 176 of 177 baskets counted.
A refusal is better than that loss. Batches do not record their file, which would tell the two cases apart.

**Tests.** Expected to fail: `PartialOverlapTest.appendedFileOfALoadedDirectoryMayBeListed`. Its control is `appendedFileOfALoadedDirectoryMayBeListedBesideTwentyBaskets`.
