# L27 and O32: a restarted copy ignored the other copy's clock reading

**Found by** the independent test of the fix of [L13](l13-clocks.md).

**How it showed.** All clocks jumped 20 days ahead, and only the primary's machine rebooted. It took the jump for a shutdown, and the whole window expired (L27). With an
old disk and right clocks it took 40 days of normal running for a jump, and suspended expiry (O32).

**Cause.** The replica's trusted reading, which the monotonic clock had carried through that time, could only confirm a clock, and only for an empty disk.

**Fix.** A copy whose own reading does not explain the time adopts the other's, and then treats any gap as a jump. This holds in both directions, so reboots in turn lose nothing.
A copy also sends a reading that it has from shared memory, or that predates a stored jump. Such a copy waits one more check for the other's reading.

**A wrong first version** delayed the first check of every start. A new site then had no stored reading for 10 s, and two scripts of L13, which move the clocks after 7 s, lost their windows.

**A regression (O42),** found by the next independent test: a replica whose clock alone was wrong stored a jump, and after a real shutdown the primary adopted that reading and suspended
expiry. It is open: two fixes [lost data](l35-forgotten-clock-jump.md) and were undone. `wrongClockOfTheReplicaDoesNotSuspendExpiryAfterAShutdown` is expected to fail.

**Cost.** Expiry resumes 5 s later after a reboot. The uptime omits a suspend, so a machine that slept for over a day needs `clock/confirm`.

**Tests.** `AutomaticWindowTest.rebootsOfOneCopyAtATimeDoNotTurnAJumpIntoAShutdown` and `oldDiskOfThePrimaryDoesNotSuspendExpiry`.
