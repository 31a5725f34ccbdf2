# O50: one unreadable payload stopped the compaction of all segments

**Found by** the tester of the operator's tools.

**How it showed.** A small unexpired batch got `EIO` on both copies. The log of a window of 15 baskets then grew to 143 MiB within 800 inserts and expiries, against about 50 MiB without the error.

**Cause.** Compaction always selected the segment with the highest yield, and failed on it each time. The merge of small segments had the same fault, and each failure also skipped the relocations.

**Fix.** Both continue with the next segment. The skipped segment's garbage no longer counts towards the tolerated size, because compaction would otherwise rewrite the other segments without end.
The same run levels off at 61 MiB. No attempt failed.

**Cost.** The skipped segment keeps its size until the batch is repaired or expired. Each compaction that selects it reads it again and logs a warning.

**Tests.** `LogStoreTest.unreadablePayloadsPreventOnlyTheRewriteOfTheirSegments` and `unreadablePayloadPreventsOnlyTheMergeOfItsSegment`.
