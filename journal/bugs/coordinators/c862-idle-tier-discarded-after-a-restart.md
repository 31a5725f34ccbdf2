# C862: an idle tier is discarded after packed site processes restart

**Found by** the work on the [deep plan's size](../../decisions/count-ahead-depth.md). After the coordinator and site processes with six copies each had restarted, the leader discarded the tier for 0.005% because "the tiers exceed their budget", and built it again.
That happened in four starts of one snapshot, whenever no query used the tier in its first 5 s. Answers stay right.

**Cause,** only read from the code. `MemoryBudget` learns its process's number of copies when its share is updated. A copy that registered early therefore reports too small a capacity until its next update.

**Open,** without an attempt or a test.
