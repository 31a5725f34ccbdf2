# O14: contradictions between the documents

**Found by** the listing of 0.3.0's promises.

| No. | Subject | Settled |
|---|---|---|
| 1 | Cuts never go backwards | The two undetected disks are [fixed](../membership/w14-former-host-evidence.md). The API page links the two commands that accept a loss. |
| 2 | A cut names every member | Every member in its scope |
| 3 | No other site delays a scope | The promise stays; see O8 in the [index](../README.md) |
| 4 | A batch without a date | It has the day of its arrival |
| 5 | A start adds retired sites | [Fixed](../membership/w13-retirement-undone.md) |
| 6 | A restarted copy needs a coordinator | Or all other nodes of its site |
| 7 | An unexpired batch keeps later records | Only a corrected one; see [C11](../sites/c11-growth.md) |
| 8 | An insert has one sequence | It takes effect at one; a relocation changes no basket |
| 9 | The border checkpoint's version | 2 |
| 10 | Over 256 queries | They wait first |
| 11 | `InvalidInputError` changed nothing | True now: a partial insert raises `PartialInsertError` |
| 12 | Queries on an almost full disk | Those of large tiers wait; the first statement now links that |
| 13 | `confirm-cut` in an upgrade | The table of the command names the exception for 0.2.0 |
| 14 | Two lost coordinator disks | The backup page names them; see [L14](../coordinators/l14-lost-coordinator-disks.md) |
| 15 | What leaves a site | Batch dates too |

No test covers prose.
