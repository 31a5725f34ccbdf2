# O45: a directory that was renamed to `ID.old` stopped its node

**Found by** the independent test of the operator's tools, in the fix of [L24](l24-renamed-hosts.md).

**How it showed.** To start a replica empty, the operator renamed `north-replica` to `north-replica.old`. The node exited with 2 and blamed a changed process id.

**Cause.** `SiblingDirectories` counted every sibling that held the site's data, or a coordinator's.

**Fix.** It ignores a sibling whose name is the process's own directory with a suffix, unless that may be another process id: `north-spare-2` beside `north-spare`,
or `sites-a-old` beside `sites-a`. Ignoring every name that is no process id was rejected, because `dataDirectory` may be edited to any name.

**Cost.** Another name, such as `old-north-replica`, is still refused; the message says to create the directory.

**Test.** `ClusterInitTest.processDoesNotStartEmptyBesideTheDirectoryOfAnotherId`.
