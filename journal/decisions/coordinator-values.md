# Checkpoints and attachments outside the Raft log

## Problem

The engine keeps gigabytes of per-site vectors that cannot be recomputed while their site is off, and a
saved result can have hundreds of megabytes. In the Raft log they would delay publications and be
repeated in every snapshot. The former single checkpoint file was copied whole after each change.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The leader pushes each save | Needs a queue for each follower, and a second mechanism for catching up |
| Followers mirror the leader's directory | A new leader that lags, or has an empty disk, would delete the only copies |
| Leader and followers pull each other's newer versions | One mechanism, no queue, and the best surviving value wins |

A version starts with the term, so a deposed leader's late saves lose. Deletions are kept in memory
only. A file for each would grow without bound beside a dead follower, and a key that reappears is
deleted again by its owner.

The first draft took two round trips and two syncs for each value, which cannot sustain 500 small saves
a second. Requests now name up to 256 keys, and new keys under 64 KiB are not synced: a torn file reads
as absent.

An attachment is synced on two disks before the entry that names it is logged. It is deleted only by a
leader that has committed an entry after listing it, since an earlier entry with an unknown outcome, or
a later leader, might still refer to it.

## Measurements

Three stores in one process on one disk, one run at a load average near 40, while one client publishes
600 changed sites without pause. No election occurred.

| Values | Until the flush completes | Until all three disks have them | Publication p50 / p99 |
|---|---|---|---|
| 20,000 of 2 KB | 5.3 s | 5.9 s | 11 / 52 ms |
| 50 of 20 MiB | 4.4 s | 9.6 s | 10 / 57 ms |

## Readiness, reads and backups

Replacing the three disks in turn lost 96 of 100 saved results, because readiness looked only at the Raft log. It now also needs each
document's attachment, unless both peers are known to lack it: a file that is lost for good must not keep the cluster unready.

A read of a document waits for an empty log entry, which it shares with concurrent reads and publications. A lease would save the round trip, but
a paused process cannot know that its lease has run out between the check and the reply. Queries confirm leadership by their publication, so only
their refusals of a name take the extra entry.

Verifying a whole attachment before a download would have doubled its cost. The stream instead fetches a peer's copy at the corrupt chunk and
continues there. `ValueFiles` also never counted its discards, so a discarded file was not copied again until someone read it.

The id of a saved result was its document's version, which an old disk hands out again. It is now 63 random bits.

| Backup | Verdict |
|---|---|
| Copy a coordinator's directory | Restores an old membership and cut too, and needs a stopped node |
| One archive over HTTP | Gigabytes in one request, which a failover restarts |
| One file for each document (chosen) | Each request can be repeated, and a restore merges into a cluster that is in use |

## The size of saved results

200 saves of one answer with 860,678 itemsets stored its rows 200 times. Documents with one source now share an attachment: 11 MB in all. Content
addressing would share more, but must encode the rows to find that out. Different results are limited to a quarter of the disk.

A read of ten rows decoded the whole result and stored it again in memory. One pass now indexes the archive's frames, and blocks are read on demand. Twelve
results of 1,048,574 itemsets, three coordinators on a busy machine, medians of two runs:

| | First page | A later page |
|---|---|---|
| Before | 71, 74 ms | 5.7, 6.0 ms |
| After | 27, 42 ms | 16, 22 ms |

A later page is slower: it now confirms leadership and verifies a chunk of 1 MiB. The two were not measured separately. The first page still reads the file once; an index
in the archive would avoid that, at the price of a second format. A result that was saved with a filter or `topK` still analyzes all its rows for a page.
