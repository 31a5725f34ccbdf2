# L1050: a passing read error made a primary drop its last record

**Found by** `SiteSimulationTest`, once it drew failed reads (seed 38). It was not tried on real processes.

**How it showed.** Both copies restarted, the replica with an old disk. The primary's reads failed for two seconds. The site then served without a record that the replica had served before its restart.

**Cause.** A primary drops an uncommitted record that it cannot read, as a recovery drops a torn one. A recovery first repeats the read five times, but the primary took the first error for corruption.

**Fix.** After a read error it drops the record only if the error repeats for 3 s while the probe of the disk reads its own file.

**Cost.** A bad sector under the last record stops the writes of a site without a spare for 3 s longer.

**Test.** `SiteSimulationTest` with call faults, which failed before the fix.
