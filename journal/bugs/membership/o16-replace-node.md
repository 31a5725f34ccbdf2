# O16: `replace-node` did not work as documented

**Found by** the independent test of 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| `restore-site` advised to replace a dead spare. That exited with 0, and `restore-site` still failed. | The command did nothing for a spare | It removes the spare (bug-c15-former-host-and-lost-spare.md) |
| The repeat of `replace-node SITE SPARE --with NEW` failed | A repeat was recognised only if `NEW` held a copy | The membership log shows that the node was replaced. Accepting any unknown node would have hidden a mistyped id. |
| The repeat failed for a lost copy that had left the membership | The same | The same |
| In a packed deployment, the documented move failed without a hint | A packed id names its host, so the node cannot keep it | The error lists the site's processes, and the documents give `--with sites-NEWHOST` |
| `--with` a dead spare exited with 0 and paused writes (seen once, in O20) | Only the default choice checked that the spare runs | Refused with `REPLICA_UNAVAILABLE` |

The log's lines are matched as text. A new field would have changed the stored format, and would be absent for replacements of earlier releases.

**Tests.** `NodeMoveTest`: `siteIsRestoredWithoutItsLostSpare`, `replacementOfASpareCanBeRepeated`, and `changedConfigurationGivesNoCopyToAnotherNode` for a node with a new id.
