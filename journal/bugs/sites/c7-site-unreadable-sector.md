# C7 at a site: an unreadable sector was never repaired, and an empty batch blocked queries

**Found by** the independent test of 0.3.0.

**How it showed.** With one sector failing with `EIO`, the replica's recovery failed forever, and the site accepted no write. Separately, a staged or cleared batch that was corrupt on both
copies made every query time out, although it had no basket in the window.

**Cause.** Only a wrong checksum counted as damage. And `LogStore` decoded a payload before it dropped the absent baskets.

**The trap.** Taking a read error for corruption creates a loss: the error may pass, and may hit both copies of one machine. Compaction would then drop an intact payload, and a recovery
would take an unreadable tail for a torn one. So the fix rests on the file of [L15](l15-corrupt-last-record.md), and never deletes what it could not read.

| Read | Now |
|---|---|
| A segment at recovery | Fails five recoveries, one a second. Then it is read in pages of 4 KiB, and the unreadable ones count as corrupt. If both copies lack a committed record, neither serves; a restart reads again. |
| A payload | Is listed as missing, which requests the repair. Each later read and each scrub tries the frame again. |
| Compaction and the scrub | Keep a segment with an unreadable payload of an unexpired batch until the repair has superseded it |
| `generation-1`, `generation-2` | One may be unreadable if the other has a generation. It is deleted before it is written. If both fail, so does the recovery: the whole disk may be failing. |
| `committed` | Like a segment |
| `assignment` | Like a corrupt one: a coordinator or the other copy sends it again |
| A batch without baskets in the window | Is not read for counting |

**Cost.** A restart with an unreadable sector takes 5 s and five scans longer. A payload that is unreadable on both copies stops the compaction of its segment until it expires.

**Tests.** `RecoveryTest.unreadableSectorIsRepaired`, `passingReadErrorOnBothCopiesLosesNothing`, `passingReadErrorAtRecoveryDropsNoRecord` and `corruptBatchWithoutBasketsInTheWindowIsNotRead`.
