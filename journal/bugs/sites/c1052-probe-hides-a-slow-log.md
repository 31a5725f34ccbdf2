# C1052: the probe of the disk hid a slow log

**Found by** the independent test of the fix of C740. That fix caused it, and no release had it.

**How it showed.** Each sync of a copy's log took 6 s, while overwrites were fast. The healthy spare never took over, and writes took 6 to 12 s.

**Cause.** A call of over 1 s starts a probe, whose fast sync counted as progress and ended the disk's slowness.

**Fix.** Only the log's own calls decide whether a disk is slow, as in 0.5.0.

**Test.** `DiskMonitorTest.fastProbesHideNoSlowLog`. I saw the independent script's report of the failure, and did not run this test without the fix.
