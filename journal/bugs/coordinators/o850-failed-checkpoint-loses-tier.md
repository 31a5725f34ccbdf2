# O850: failed writes deleted the records that a restart needs

**Found by** the developer who fixed [O750](o750-o751-reply-log-on-a-full-disk.md), in the search for the same mistake.

**How it showed.** In the simulation, the coordinator restarted after 45 s on a disk at its reserve. With one site absent, a query that had been exact waited for that site until its timeout.

**Cause.** After a failed write, the leader saves each tier's plan, manifest and sums again. It took the new records for the needed ones at once, so when those failed too, the cleaner deleted the old ones.

**Fix.** A tier's last usage all of whose records were written stays until a later one is. A plan's next delta starts a new chain if an earlier one was lost.

**Cost.** A full disk keeps the replies since the last written checkpoint.

**Test.** `CoordinatorRestartTest.failedCheckpointsDeleteNothingThatARestartNeeds`.
