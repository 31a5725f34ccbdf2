# L597, W598: a coordinator knew of a lost write, and the leader learned it too late

**Found by** scripting the two leads that [W1](w1-lost-history.md) and [L28](l28-writes-known-to-a-follower.md) had left. Both are beyond the fault model: both copies reboot with old disks. Both reproduced at once.

## L597: the site returns within a second

Only a follower had heard the last heartbeats. It offered them to the leader only while the site did not serve, the leader sent no directive to a serving copy, and such a copy checked none. So the site went on without two acknowledged writes.

**Fix.** A coordinator offers a position as long as no connected copy reports it. The leader sends the directive to a copy that reports less, and a serving copy that lacks the position stops.

**What remains.** The site serves for a second or two first. If it acknowledges as many writes as it has lost in that time, the higher sequence replaces the report.

**Cost.** A heartbeat that a commit has overtaken gets a directive. **Test.** `LostHistoryTest.writesThatOnlyAFollowerHasHeardOfStopASiteThatReturnsAtOnce`, which failed before the fix.

With other timing, the script of W598 showed a second gap. A copy remembered only the highest required position, so a missing one at the same or a lower sequence stopped it for one epoch only, and it took writes between
the probes. It now also requires the last missing one.

## W598: a former leader returns (open)

Leader A alone counts sequences 2 and 3, and is cut off. B releases the rebooted copies, which acknowledge other batches as 2 and 3. A leads again before it has fetched B's reply log. Its first probe stops the site, as intended.
But a query with `allowLag: unreachable` then gets A's counts as exact, at sequence 3 with the lost chain hash. `restore-site` ends that.

The answer equals the right one for a site that has stopped without reusing a sequence, and the leader cannot tell the two apart: a refusal says only that the position is missing. No fix was built. The refusal would have to say
that the sequence was assigned again, and the leader would have to drop that site's vectors without a new membership.

**Test.** `LostHistoryTest.formerLeaderAnswersNothingFromAHistoryThatItsSuccessorHasReplaced` asserts the stop, and expects the failure.
