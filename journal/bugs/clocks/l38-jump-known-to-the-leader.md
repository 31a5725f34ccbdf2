# L38: a clock jump that the leader had seen expired batches

**Found by** the developer who checked the proof of [L13](l13-clocks.md).

**How it showed.** In the simulation, every clock advanced by 20 days while both copies of a site rebooted. The coordinator kept running. The site took the gap for a shutdown, and expired its window.

**Cause.** The leader's monotonic clock showed the jump, but it sent only its wall clock.

**Fix.** It also sends its reading from before its last forward jump of over a day. If that is not older than the site's trusted reading, the gap counts as a jump, and expiry is suspended. Sending the time
without the jump was rejected: a clock that was corrected once would suspend expiry after later shutdowns too. A failover forgets the jump, which remains part of L13.

**Cost.** A leader that boots with the time of its shutdown, and is corrected while it leads, looks the same. Sites that start after that correction need `clock/confirm`.

**Test.** `LeaderClockJumpTest`.
