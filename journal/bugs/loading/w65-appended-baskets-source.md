# W65: appended baskets joined another file's source and counted twice

**Found** by the third independent test of the clients, as a regression from 0.3.0. Two files without ids were loaded, the first gained 80 baskets, and their directory was loaded.
The first file with `--additional` then gave 460 baskets for 380.

**Cause.** As in [L31](l31-source-of-another-file.md), the directory continued the last source that it matched. The 80 baskets were too few to relate the first file to the second one's source.

**Fix** and **cost** are those of L31: each file continues its own source.

**Test.** `IngestCommandTest.appendedBasketsDoNotJoinTheSourceOfALaterFile`.
