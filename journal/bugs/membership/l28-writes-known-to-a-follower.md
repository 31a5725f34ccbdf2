# L28: a write that only a follower had heard of was lost without a stop

**Found by** the independent test of the fix of [L12](w1-lost-history.md).

**How it showed.** Three coordinators heard sequence 2 in a heartbeat, and no tier counted it. Both machines of the site lost power. Two coordinators restarted in turn, one of
them led, and the site returned with old disks. It acknowledged sequence 2 again, although the third coordinator knew of the first one.

**Cause.** Each coordinator kept the heartbeats' positions in its own memory, and only the leader's counted.

| Option | Verdict |
|---|---|
| The leader logs the position when a site falls silent | A new stored field, and the leader may be the one that did not hear it |
| Followers tell the site directly | They race with the leader's release of the copies |
| Each status that coordinators exchange names the last commit of every site without a serving copy (chosen) | A coordinator has polled its peers before it can lead, and the knowledge outlasts a rolling restart |

**What remains.** A peer's list is up to a second old, so a site that dies, reboots with old disks and returns within that second is missed. So is what only a coordinator that is cut off knows.

**A wrong guess.** The first test passed without the fix, because an open long poll had brought the position into a tier. It now waits until the leader is idle.

**Cost.** About 50 bytes in each status for each site that is down. **Test.** `LostHistoryTest.writesThatOnlyHeartbeatsNamedOutlastARollingRestartOfTheCoordinators`.
