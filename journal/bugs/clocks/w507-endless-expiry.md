# W507: an expiry and a reinsertion undid each other without end

**Found by** the independent test of operator tools.

**How it showed.** The window was shortened by mistake, and the operator lengthened it and ran `retained reinsert` while the site still expired. The command never returned, exact answers lacked about a tenth of the baskets, and the log grew by thousands of records a second.

**Cause.** Both repeat a group of 1,024 batches until one changes nothing, each with the range that it had started with. It is the mistake of [L501](../membership/l501-outdated-settings.md) on a scale of seconds.

**Fix.** Each group computes its range from the current settings and clocks, and an expiry ends once it is suspended or unconfirmed. The expiry's first day is by the earliest clock and the reinsertion's by the median, so the two ranges never overlap.

**Cost.** None.

**Test.** `ConfirmedSettingsTest.longerWindowEndsAnExpiryInProgress` failed on 0.5.0's code. Its first version slowed each sync to 100 ms to keep the expiry running, and then timed out with the fix too, because the simulated log replicates 1 KB at a time.
