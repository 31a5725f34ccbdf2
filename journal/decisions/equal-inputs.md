# Equal inputs without ids

**Problem.** [Loading by partition](loading-by-partition.md) compares contents only under one key, because no measure of similarity tells an edited copy from other sales. That proof does not cover an exact copy,
which is the common mistake: yesterday's file with today's `--date`, or a rerun with a new `--source`.

**Decision.** The headers already hold each request's count and hash sum. A load without ids is refused if the sums of one of its dates, or of all, equal those of a stored date, snapshot, source or named batch.
It reads no basket, and `--additional` lifts it.

| Choice | Reason |
|---|---|
| At least 20 baskets | Two small days of a kiosk can be equal. The number decides only where an option is needed, never what is stored. |
| Not each batch of a till | A cached sum for each minute of the window, for a mistake that files make |
| Not the dates that an overwrite replaces, or overwritten batches | Those baskets do not count afterwards |
| Two equal dates of one `create` are refused by the check | Each is its own commit, so the second would be refused after the first was stored |
| Not across sites | A site knows only its own baskets |

**Limits.** An edited copy counts twice. So does a copy that Python sends under a `batch_id` in several batches, unless the first load had the same batches: each is its own key.
