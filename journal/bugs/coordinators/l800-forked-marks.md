# L800: `confirm-state` ignored the lost changes of a fork with lower mark numbers

**Found by** the independent test of the coordinator's fixes.

**How it showed.** North had the highest mark, and was off during a loss of the coordinator's disk. The operator restored a backup, ran `confirm-cut --accept-lower-cut north` and `confirm-state`, and changed a site group.
The disk was lost again, north returned, and the same backup was restored. `confirm-state` named no loss, and a query of the group was exact for its former sites.

**Cause.** The emptied log had continued from south's lower number, so the sites held marks of two forks. Only the checksums of the mark with the highest number were compared, which was north's older one.

**First fix.** Along one history, the larger of `lost_number` and `confirmed_number` never decreases. A mark that knows a later loss than a mark with a higher number is therefore no predecessor of it, and its checksums are compared too,
in whichever order the sites report. No format changes: `lost_checksums` was a list already.

**Rejected.** Comparing every reported mark would name a loss after a complete restore whenever one site was off during the last change.

**Cost.** After such a fork, a part in which the two forks differ is always named, even if the operator has restored the later one.

**What remained.** Numbers can prove a fork, but not its absence. If the absent site's mark knows an earlier loss with an equal or higher number than the other fork does, it still passes for a successor.
That takes three disk losses, with one site off during the first and another during the second.

**Second fix.** Each mark names its `ancestors`: the last marks of the eight latest other leaderships that it follows. The checksums of a lost mark are compared unless another lost mark descends from it. That replaces the
comparison of numbers. A mark of 0.5.0 has no ancestors, and passes for the successor of each lower one, as before.

**Cost.** Up to about 120 bytes in each mark. After a loss, a site that was off during the changes of more than eight leaderships makes `confirm-state` name a part that is not lost.

**Tests.** `LossAcceptanceTest.higherMarkOfAnEarlierForkHidesNoLostChange` fails without the fix in all three orders of the reports. With `knowsEarlierLoss` it has the three losses, and failed with the first fix. `olderMarkOfTheSameHistoryNamesNoLoss` guards against the rejected option.
The independent script passes.

**Still open with two losses.** The second independent test of disks had north off during the first loss, saved a group, and had south off during the second. `confirm-state` confirmed north's higher mark. South then returned
with the group's mark, nothing noticed it, and the group was exact without south. The second fix had missed another comparison of numbers: since [C601](c601-repeats-and-late-evidence.md), `containsChange` took each mark below `confirmed_number` as known.

**Third fix.** A confirmation covers only the ancestors of the logged marks up to `confirmed_number`. Both places now use `ChangeMarks.isSuccessor`. South's mark is logged as a loss, and a further `confirm-state` ends the refusal. No format changes.

**Cost.** After a confirmed loss, a node that returns from before the changes of more than eight leaderships stops queries until another `confirm-state`.

**Limit, by reading.** A confirmed mark of 0.5.0 has no ancestors, and still covers each lower number.

**Test.** `LossAcceptanceTest.confirmationOfAHigherMarkHidesNoLostChangeOfAnotherFork` got an answer without the fix. C601's test still passes.
