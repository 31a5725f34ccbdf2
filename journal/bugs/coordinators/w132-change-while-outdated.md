# W132: a change of an outdated state could be lost without a refusal

This describes release 0.4.0. [Replicated marks](../../decisions/replicated-marks.md) have since replaced its mechanism and closed its open cases.

**Found by** the independent test of the operator's tools. No release has the fault, because none has [marks](l14-lost-coordinator-disks.md#marks).

**How it showed.** The coordinator started from a disk with catalog 1, had lost catalog 2, and refused queries. Catalog 3 was confirmed. The operator put back the disk with
catalog 2, and level queries were exact with it. The simulation shows the same for a site that is added during the refusal.

**Cause.** Every mark of an outdated state described the lost state, so that a second restore of the old disk is refused too. The mark of catalog 3 thus described catalog 2.

**Fix.** If a change of the catalog, a site group or the set of sites leaves the state outdated, no disk has all confirmed changes. Its mark gets a reserved content checksum,
and so do the later marks until the refusal ends. The running state is still compared with the lost one, so a repair in several steps works as before.

| Rejected option | Reason, by reading |
|---|---|
| That mark gets the outdated state's own checksum | The sites then forget the first loss. A later restore of this disk matches the mark and answers, although it still lacks the first change. `secondLossDoesNotHideTheFirst` guards against that. |
| Only a change of the content counts | Saving catalog 1 again is a confirmed change too, which the disk with catalog 2 lacks |
| Refuse changes that leave the state outdated | It blocks a repair in several steps |

**Cost.** If such a mark is lost too, repeating the changes does not end the refusal; `confirm-cut` does. That includes a partial repair that is followed by the newest disk.

**Not covered, by reading.** A log that starts empty ignores the content checksum. If a site was added during the refusal, and the disk is then wiped and started with a `cluster.json` without that site, `status` only warns.

**Tests.** `LostChangesTest`: `catalogChangeOfAnOutdatedStateIsNotLostUnnoticed` and `additionToAnOutdatedStateIsNotLostUnnoticed` failed before the fix.
`newestDiskEndsTheRefusalIfOnlyAResultWasSavedMeanwhile` and `lostChangesMayBeRepeatedInSeveralSteps` cover the repairs.
