# O201: the first leader after a restart of the cluster gave up its role

**Found by** [the multiplied day](../../measurements/multiplied-day.md), whose leader changed 7 s after the restart.

**How it showed.** With 600 sites, both of two further starts logged `Transferring leadership`, 6 and 8 s after the election. The former leader discarded its tiers and loaded them again.

**Cause.** The leader loads the tiers and sends the assignments while 1,200 copies connect, so its handshakes end later than a follower's. That follower reached a tenth more sites for 4 s, which is the rule for a leader that is cut off.

**Fix.** The 4 s start again whenever the leader has gained a tenth of the follower's sites. That can happen at most ten times, also with links that flap.

**Tests.** `LeadershipPolicyTest.leaderKeepsItsRoleWhileItsSitesConnect` and `leaderWithFlappingLinksYields`.
