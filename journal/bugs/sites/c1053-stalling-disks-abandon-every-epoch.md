# C1053, C1054: nodes with bad disks abandoned every change of epoch

**Found by** the independent test of the fix of C740. That fix caused both, and no release had them.

**How they showed.** C1053: each sync took 6 s on two or three nodes of an idle site, and every query failed for as long as that lasted. C1054: a node of 0.5.0 led the survey beside a node of 0.6.0 with a failed disk.
The site began 1,100 epochs in a minute, and named no node.

**Cause.** C1053: a disk counted as blocked only in the last second of each sync, when the others seemed healthy. The first to probe was replaced, and each store of the next epoch ended in the same way.
C1054: the node left the survey because the next one could pass over its disk, which a leader of 0.5.0 never does.

**Fix.** A node reports that its disk *stalls* from a call's first second on, and for as long as its last probe took over 5 s. Its peers then probe theirs. No stalling node replaces another or yields to one, and a stalling pair drops no member.
After a call of 30 s a disk no longer stalls but has failed, so that slow disks still replace a dead one; the same test suggested that case.
A node stays in the survey of a leader of 0.5.0, which then names its disk, as it did in that release.

**Cost.** While a peer's disk stalls, a node probes each second. Nodes with such disks are ready only part of the time.

**Tests.** `SlowDiskTest.idleSiteWhoseDisksStallTogetherKeepsItsEpoch`, which I did not run without the fix. `stallingDisksReplaceOneThatNeverReturns` failed without the limit of 30 s. C1054 has only the independent script, because the simulation runs one release.

**A disk that fails after a stall.** The second independent test of disks made a copy read-only after syncs of 6 s. A failed probe measures no sync, so the copy stalled for ever, a stalling spare never replaced it, and the site took no write.
A disk whose last probe returned an error no longer stalls. Any recorded failure would have been too wide a condition, because blocked calls record one too. `SlowDiskTest.stallingSpareReplacesADiskThatFailsAfterAStall` fails without the fix, for both copies.
