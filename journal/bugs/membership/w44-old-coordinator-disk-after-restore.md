# W44: an old coordinator disk answered from a site's abandoned history

**Found by** the independent test of the fix of [W1](w1-lost-history.md).

**How it showed.** The leader had counted two batches of tea. The site was restored, and acknowledged coffee under the same sequences. The single coordinator then
returned with its disk from before the restore, and an exact answer had the tea.

**Cause.** W1 gates only copies that restart. Here the site served, and answered the first probe, which started from the published position, before the tiers were restored.
That ended its uncertainty, and the tier's position then equalled the verified one by its sequence.

| Option | Verdict |
|---|---|
| Compare chain hashes at equal sequences | Misses a tier at a lower or higher sequence of the lost history |
| Take the adopted assignment's accepted loss for a restore | Would let the site serve without an operator, but lowers a cut without a command |
| No probe from a disk in doubt until its tiers are restored (chosen) | Each probe then starts at the tiers' position, and the site verifies its hash |

The site stops until `restore-site` is repeated, as the manual asks for a restore that an old disk lacks.

**Cost.** After a reboot of the coordinators, uncertain sites are confirmed only once the tiers are restored.

**Test.** `LostHistoryTest.oldCoordinatorDiskAnswersNothingFromTheHistoryBeforeARestore`.
