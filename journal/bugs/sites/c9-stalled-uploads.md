# C9 at a site: stalled uploads excluded all other writers

**Found by** the independent test of 0.3.0.

**How it showed.** Four uploads of 12 MiB each sent 1.2 MB and then one line every 5 s. Every other write of the process got `OVERLOADED` for as long as they continued.

**Cause.** A body's buffer grew sixteenfold, so 1.2 MB reserved the whole 12 MiB, and four were the whole budget. Nothing took a reservation back, and the idle timeout never fired.

| Option | Result |
|---|---|
| Grow more slowly | A client that stalls near its end still holds everything. |
| A share for each token | Tills share a token, and a local cluster has none. |
| Evict the largest upload | Concurrent bulk loads would evict each other just before they finish. |
| Take the memory of a stalled upload (chosen) | A body is read in chunks of 16 KiB. When the budget is exhausted, one that has waited 2 s for a chunk loses the earlier ones, and gets 503 when it continues. |

The chunk that its thread is reading stays reserved, so the budget holds. Exhausting it with such chunks takes 2,048 stalled requests at the smallest heap. Compressed bodies use the same buffer.

**Cost.** An upload below 8 KiB/s can be refused, only while others need its memory. A body is copied once more; the effect on throughput was not measured.

**Test.** `BatchReaderTest.stalledUploadLosesItsMemoryToAnotherBatch`.
