# C940: the cleaner stopped for followers that could not catch up

**Found by** the [run at 600 sites](../../measurements/limits.md#the-events). After a restart with nearly full disks, the leader's reply log stayed at 22.8 GB with 8.5 GB of live data. Its workers were idle. Refreshes of both large tiers
paused for lack of space, so every query below 0.05% timed out.

**Cause.** Before each rewrite, the cleaner waits up to 30 s for each follower that lags and makes progress. A follower with a full disk should not count. But it sends its next request before it has stored a reply, and after the failed write it repeats the earlier one.
The leader took those alternating requests for progress. Earlier in the run, followers that did progress, at a twentieth of the leader's rate, had the same effect. The simulation missed it because its logs never lag by 32 MiB.

**Fix.** After a failure, a follower overlaps no request until a write has succeeded. A leader whose disk is short waits for no follower, because its queries would otherwise pause.

**Measured** on the same three machines and logs, without sites. The log had shrunk by 0.5 GB in 4.5 minutes. After a restart with both changes it shrank by 2.6 GB in the leader's first minute, and the disk was no longer short.
It then slowed down again, because the followers had space to progress: the fix ends the pause, and does not reach 1.4 times the live data.

**Not chosen.** Waiting for nobody whenever the log is above its target would reach that. But the cleaner's bytes would then compete with the replies in every large expiry, and the same run showed what a successor that lags costs.

**Cost.** On a short disk, a slow follower falls further behind.

**Test.** `CleanerPacingTest`. Each of its two cases failed without its change.
