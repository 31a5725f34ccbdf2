# L185: an upgrade accepted a loss that no operator had accepted

**Found by** a review of the tests that changed with [site epochs](../../decisions/site-epochs.md). It was never released.

**Cause.** To keep [W33](w33-upgrade-revives-abandoned-history.md) fixed without a coordinator, a node took the epoch of its last assignment for an accepted loss. It also ignored the assignment's
`min_sequence`. Four histories in which both copies had lost a write then differed from 0.4.0:

| Evidence of the write | 0.4.0 | After the upgrade |
|---|---|---|
| A spare's longer log, last confirmed in an earlier epoch | Fetched it | Archived it, and served |
| The same, after the copies had accepted other writes | Stopped | Archived it, and served |
| `min_sequence` in the assignment | Stopped | Served |
| The commit in shared memory, from an earlier epoch | Stopped | Served |

**Fix.** The first epoch takes `accepted_loss_epoch` from the assignment, which has it since 0.3.0. It also carries the required record as `min_position`, until a restore. Keeping the file for that
record was rejected: only the primary checks its own files, while an epoch reaches every member.

**Tests.** `EarlierReleasesTest` has one for each row. All four failed before the fix.

## Limit: a restore under 0.1.0 or 0.2.0

Those releases stored a restore only at the coordinators. By their source, these two histories of a pair with a spare leave the same files:

| | Given up | Lost |
|---|---|---|
| 1 | The pair acknowledges writes 1 and 2, and the spare copies both | A replacement before the first write leads to epoch 2, with `min_sequence` 0 |
| 2 | The pair returns to a backup with write 1 | The pair acknowledges writes 1 and 2, and the spare copies both |
| 3 | `restore-site` runs twice. The spare stores the assignment and goes off. | The spare goes off, and the pair returns to a backup with write 1 |

In both, every assignment is (epoch 2, the pair), the pair's logs have write 1 and a generation of epoch 2, and the spare has both writes and no generation. The site must decide without a
coordinator, because it upgrades first. Abandoning write 2 loses an acknowledged write in the second history. Keeping it restores a once acknowledged write in the first, which `expire` undoes.
So the site keeps it, and stops if the pair has accepted another write at that sequence. The changelog has the step that avoids both.
Since 0.6.0 it [asks instead](w600-upgrade-after-an-unrecorded-restore.md).
