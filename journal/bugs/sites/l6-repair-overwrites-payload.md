# L6: a repair destroyed the only intact payload

**Found by** the independent test of 0.3.0.

**How it showed.** One bit flipped in the header of batch 3 on the replica, and one in the payload of batch 6 on the primary. After the replica's restart and a
compaction, neither disk had batch 6.

**Cause.** The replica's chain ended at 2, so the primary sent 3 and all later records, 6 without its payload. The replica's intact frame of 6 was beyond the gap and
therefore not "contained". The new frame replaced it in the index, and compaction deleted it as garbage. A recovery would have preferred the intact frame; the running
index did not.

**Fix.** Before `LogStore` appends an insert without a payload, it looks where that record, identified by its chain hash, was last stored on this disk. If the payload
there is intact, the new frame gets it. The other copy is then repaired from it.

| Where a frame can supersede a better one | State |
|---|---|
| Records beyond a gap, on a copy or a spare | Fixed |
| Records that a replica truncated because they predate a replacement | Fixed: the row of a removed entry keeps its location |
| A record in the chain | Was right: only a repair with a payload is appended |
| Recovery | Was right |
| Compaction after a read error | See [C7](c7-site-unreadable-sector.md) |

**Rejected.** Keeping the old index entry instead of the new one is shorter, but covers only the gap. For a truncated record, compaction may have moved or deleted the old
frame, so it has to be read before it is trusted.

**Wrong guess.** The first test had five batches and failed with and without the fix. The catch-up message ended before the corrupt record, so nothing had found the corruption
until the test's own read.

**Cost.** One lookup for each record that arrives without a payload.

**Test.** `RecoveryTest.recordWithoutPayloadNeverSupersedesAnIntactOne`.
