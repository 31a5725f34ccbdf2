# Following a directory

## Problem

There was no continuous feed. A scheduled `ingest` of a directory reads all its files as one table, so one bad file stops the rest, and a site that is down fails the job.

## Design

Each file is one load with its usual [keys](ingest-command.md), so repeating it after a kill changes nothing. Three things needed more:

| Case | First idea, and its fault | Now |
|---|---|---|
| A file for several sites waits for one, and later files correct it at the others | Repeat the whole file. With `--replace`, that undoes the corrections. | The sites that have it are stored in `.bordermine`, before any later file is read |
| The same | Hold back all its sites. One store that is off would stop a chain-wide feed. | Only the failed site is held back, and its files keep their order |
| A producer replaces a file during its load | Compare, then move. The new version can arrive between the two. | Rename it into `.bordermine`, compare there, and move it on or back. A start completes that. |

Renaming each file into a queue before its load would need no comparison, but waiting files would vanish from the directory that operators watch.

- **Age** is measured on the process's monotonic clock, from when it first saw that size and time. A file server's clock may be wrong in either direction. A restart therefore waits once more.
- **Refusals** are only the codes whose cause lies in the file. A revoked token would otherwise move a day's files to the rejected directory.
- **Outages.** A failed site is probed in the background, and its files are not read again meanwhile. The first failure delays the others by up to 5 s for each of the day rule, the check and the write.
- **Day rules.** A file is read with an assumed rule while its site is down, to learn its sites. If that reading fails, the file waits, because the real rule may accept it. Later files of its other sites can then overtake it, which the [history of receipts](#order) makes harmless.
- **Baskets without ids** get a source for each file only with `--source`. As a default, a file that is delivered twice under two names would count twice.

## Order

Release 0.5.0 relied on the sequence of its loads, and three cases broke that ([L555](../bugs/loading/l555-follow-order.md)). No sequence can be kept in general: an older file may arrive at any time, and a file that
cannot be read has unknown sites.

| Option | Why not |
|---|---|
| Hold back every newer file | One store that is off, or one unreadable file, stops a chain-wide feed, and a late arrival still undoes a correction |
| Refuse a file that is older than the last loaded one | With several producers that is ordinary, and such files rarely share a receipt |
| Load the newer files again after it | They may have been deleted, and answers would be wrong in between |
| Let the site compare sequences | A newer file that only confirms a receipt leaves no record |
| Remember the keys of each loaded file for a week | Chosen. With `--replace`, the newer file wins for each receipt, in any order. |

A receipt of a newer file is inserted if the site lacks it, since the operator may have expired the date in order to load the older file. The first draft dropped those, and would have left that date short.
Keys are recorded for each site after its load: recorded earlier, a newer file that is refused later would have hidden an older correction. Voids apply in any order.

Modification times alone cannot order two files: a clock may be wrong, and a name may be reused ([L570](../bugs/loading/l570-follow-guesses.md)). `FileOrder` adds the arrival by the command's own clock.

| The file with the earlier time | The receipts that both have |
|---|---|
| Arrived no later than the other | Are the other's, and both files are done |
| [Arrived later](../bugs/loading/l772-uncertain-order.md), has that time from a rejected file or [may have copied the receipt from one](../bugs/loading/l1002-last-line-and-copies.md), or [gained the receipt by growing](../bugs/loading/l770-follow-growth.md) | Stay as the first loaded file has them. If any differs, the second moves to the rejected directory after its load. |

Refusing the whole file would keep its other receipts from counting until an operator acts.

## Files that grow

A pause of a producer cannot be told from its end, and no portable call says whether a file is open. So a loaded file is watched for a day, and moves back if it changes. A copy to another file system would leave
the producer writing to a deleted file, so the original stays under its hidden name for that day. An open descriptor could watch it too, but not across a restart.

A path in the done directory does not identify a file, so `FileFingerprint` compares the inode, the creation time and the loaded bytes. A hard link in `.bordermine` would be simpler, but `gzip` refuses
a file with two links, and deleting it would free no space.

## Dry runs

Receipts use the site's own dry run. Other loads use the check and the listing of partitions, because a dry run of a commit would need its parts staged. So only the commit
notices that an overwrite has equal content. `DryRunTest` compares each prediction with the real command.

## Evidence

`DirectoryFeedTest` runs an outage of six hours on a clock that it advances, with a correction every 10 minutes and a restart every hour. `FollowKillTest` kills the real process 13 times, six of them while a site's primary is down.
