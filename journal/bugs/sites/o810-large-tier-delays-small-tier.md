# O810, O811: a site's urgent work waited for larger and background work

Found by a run at 600 sites, in which queries at 0.05% waited 17 s after an outage (O810), and by reading the scheduler (O811).

**Cause.** A step's size was its changed baskets, so the catch-ups of all tiers ran in turn (O810). Background recounts were charged to the memory limit of warm scans, which then ran one at a time (O811).

**Fix.** One rule, the class and then itemsets times the share of the window, decides cores, memory and report permits. [Site urgency](../../decisions/site-urgency.md) has the further waits, the measurements and the costs.

**Tests.** `UrgencyTest.smallerTiersOvertakeOverTheSameBaskets` and `recountsThatFillTheMemoryLimitDoNotSerializeWarmScans`. Each fails with its former rule.
