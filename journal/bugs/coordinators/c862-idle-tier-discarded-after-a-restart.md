# C862: an idle tier was discarded after packed site processes restarted

**Found by** the work on the [deep plan's size](../../decisions/count-ahead-depth.md). After the coordinator and site processes with six copies each had restarted, the leader discarded the tier for 0.005% because "the tiers exceed their budget", and built it again.
That happened in four starts of one snapshot, whenever no query used the tier in its first 5 s.

**Cause,** read from the code. `MemoryBudget` learned its process's number of copies only when its share was updated. A copy that started early therefore reported too small a capacity.

**Fix.** The process registers all its copies before it starts one, and the budget reads their number each time.

**Test.** `PackedCopiesTest.capacityIncludesTheCopiesThatStartLater` failed with a fixed number of copies. The restart of that snapshot was not repeated.
