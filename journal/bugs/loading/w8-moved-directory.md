# W8: a moved cluster directory started empty

**Found by** the independent test of 0.3.0.

**How it showed.** After `mv` of a stopped local cluster, `cluster start` was ready, and an exact answer had 0 baskets.

**Cause.** `cluster start` stores absolute paths. The processes created them again, and an absent data directory means a replaced disk.

**Options.** Relative paths would fix only new clusters, and the documents promise absolute ones to programs that read the file. So the reader follows
the move: if a process has the generated paths, and `data/ID` exists beside the file but not at the stored path, all generated paths are taken from the
file's directory. `cluster start` then saves them.

| Place | State |
|---|---|
| `cluster start`, `cluster stop`, `node`, `backup`, `restore`, the membership commands | All read the file through `ClusterConfiguration` |
| A copied directory ran on the original's data | Refused with both paths. So is a directory that 0.3.0 has already started after a move: both places then hold data, and only the operator knows which counts. `cluster stop` still works. |
| A symbolic link to the directory | The same file, so nothing changes |
| Edited paths, and a deployment's absolute `--data-dir` | Left as they are |
| A bundle with a relative `--data-dir` | Already moved with its data |

**Cost.** None. **Test.** `MembershipCommandsTest.movedClusterKeepsItsDataAndACopyIsRefused`.
