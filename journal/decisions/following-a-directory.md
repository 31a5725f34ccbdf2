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
- **Day rules.** A file is read with an assumed rule while its site is down, to learn its sites. If that reading fails, the file waits, because the real rule may accept it. Later files of its other sites can then overtake it.
- **Baskets without ids** get a source for each file only with `--source`. As a default, a file that is delivered twice under two names would count twice.

## Dry runs

Receipts use the site's own dry run. Other loads use the check and the listing of partitions, because a dry run of a commit would need its parts staged. So only the commit
notices that an overwrite has equal content. `DryRunTest` compares each prediction with the real command.

## Evidence

`DirectoryFeedTest` runs an outage of six hours on a clock that it advances, with a correction every 10 minutes and a restart every hour. `FollowKillTest` kills the real process 13 times, six of them while a site's primary is down.
