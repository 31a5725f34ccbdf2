# L580, L581: after an accepted loss, a log without a generation counted as abandoned

**Found by** the independent test of open leads (L580), and by reading its cause (L581).

**How it showed.** A site had once had a `restore-site`. Later it lost its disks, and a backup was restored on a node outside the last logged epoch. The empty pair fetched one transfer, which had the
published sequence, and served. The restored node then archived its log: 120,010 of 360,010 baskets remained.

**Cause.** The only evidence that a log is part of the site's history was its generation, which only voters store. Three kinds of current log have none, or an old one:

| Log | Effect |
|---|---|
| One that `restore` has written (L580) | Fetched up to the published sequence, or one transfer beyond it, and then archived |
| That of a second spare, which follows without voting (L581) | The same, if it was the last to have acknowledged writes |
| A restored one that becomes the replica of a serving primary | Archived |

**Fix.** The file `history` supplies that evidence. `restore` leaves it empty, which means that no accepted loss applies to the log. A follower stores the history id and the accepted loss of the epoch
in which a serving copy has matched its log, once for each accepted loss. An abandoned log now supplies nothing beyond the published record.

| Rejected | Why |
|---|---|
| Any log without an epoch is current | A removed second spare that returns after `restore-site` would stop the site, or bring back abandoned writes |
| The backup stores its epoch | Earlier backups lack it, and a backup from before a `restore-site` would again be dropped in silence |
| A follower stores a generation | A survey ranks logs by generation, and would prefer a lagging follower to a copy |
| The survey includes restored nodes | One that still reads its log is unknown to it, so the rule for followers is needed anyway |

**Limit.** A pair whose logs have every known record serves until the restored node is heard. A write in that time conflicts with the backup, and stops the site. The procedure starts the restored node first.

**Cost.** One small file. Release 0.5.0 ignores it, and the new field of the replica's reply.

**Test.** `RestoreSimulationTest` draws accepted losses, failovers, published positions, kept spares, the restored node and the order of the starts. It fails without either part of the fix.
The epoch model has no counterpart, because the rule is in the follower, and no transition has changed.
