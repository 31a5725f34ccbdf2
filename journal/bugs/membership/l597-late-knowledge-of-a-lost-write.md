# L597, W598: a coordinator knew of a lost write, and the leader learned it too late

**Found by** scripting the two leads that [W1](w1-lost-history.md) and [L28](l28-writes-known-to-a-follower.md) had left. Both are beyond the fault model: both copies reboot with old disks. Both reproduced at once.

## L597: the site returns within a second

Only a follower had heard the last heartbeats. It offered them to the leader only while the site did not serve, the leader sent no directive to a serving copy, and such a copy checked none. So the site went on without two acknowledged writes.

**Fix.** A coordinator offers a position as long as no connected copy reports it. The leader sends the directive to a copy that reports less, and a serving copy that lacks the position stops.

**What remains.** The site serves for a second or two first. If it acknowledges as many writes as it has lost in that time, the higher sequence replaces the report.

**Cost.** A heartbeat that a commit has overtaken gets a directive. **Test.** `LostHistoryTest.writesThatOnlyAFollowerHasHeardOfStopASiteThatReturnsAtOnce`, which failed before the fix.

With other timing, the script of W598 showed a second gap. A copy remembered only the highest required position, so a missing one at the same or a lower sequence stopped it for one epoch only, and it took writes between
the probes. It now also requires the last missing one.

## W598: a former leader returns

Leader A alone counts sequences 2 and 3, and is cut off. B releases the rebooted copies, which acknowledge other batches as 2 and 3. A leads again before it has fetched B's reply log. Its first probe stops the site, as intended.
But a query with `allowLag: unreachable` then got A's counts as exact, at sequence 3 with the lost chain hash.

The answer equals the right one for a site that has stopped without reusing a sequence, and a refused probe does not tell the two apart. The first analysis stopped there, because the leader would have to drop
that site's vectors without a new membership. It need not: it is enough to answer nothing until `restore-site` drops them.

**Fix.** A stopped copy reports `may_reuse_sequence` in its heartbeats if it has served without a record that a leader knows, or has committed another one at that sequence. The second condition survives a restart.
While a current copy reports that and none serves, requests that include the site wait, and their timeout names `restore-site`. Older nodes ignore the field.

| Rejected | Why |
|---|---|
| Wait for every site that lacks a known record | Each restore of an older backup would stop all answers of the chain, although its counts are those of acknowledged writes |
| Fail at once | After `restore-site`, a copy may report it for a moment before it truncates its log |
| Believe any node | A former primary that returns lacks the later epoch's records, within the fault model |

**Cost.** Such a site stops the bounds of the whole chain too, until an administrator acts or the scope omits it.

**What remains.** If the site goes off before A has contacted it, A has nothing that differs from an ordinary outage. That is part of L12. After a restart, a log that is still shorter than A's position reports nothing;
the answer then names a sequence that only the lost history has.

**Test.** `LostHistoryTest.formerLeaderAnswersNothingFromAHistoryThatItsSuccessorHasReplaced`, with and without a restart of the site. The case without one was the expected failure before the fix.

**The two remaining cases.** I looked for a fix, and built none. A leader knows one chain hash of the lost history, at its last sequence. A shorter log cannot be compared with that, and a follower's report only if it has the same sequence.
Both cases equal, in all that any node holds, a site that has lost its last writes and taken no others, for which the answer is right. Refusing both is the first rejected option above.
`formerLeaderAnswersNothingIfTheSiteIsOffAtItsReturn` and `formerLeaderAnswersNothingIfTheSiteRestartsWithAShorterLog` are expected to fail; the history's check calls both answers wrong.
