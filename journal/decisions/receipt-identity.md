# Receipt identity

**Problem.** Release 0.1.0 recognized an earlier load by [samples packed into batch ids](ingest-resumption.md). Only the
command line knew them. A small overlap, late lines, padded codes, a shuffled file and a second client each counted twice.

## The index

| Option (the first two were only estimated) | Memory for 7.5M receipts | Restart |
|---|---|---|
| One table for the whole window | 240 MB or more at 24 bytes a slot, above the baskets themselves | Decodes every batch |
| A stored index | Page cache | A second format to checksum, repair and back up |
| **A table for each date, built from the log on demand** | 3.1 MB for each date in use | Nothing |

The date is part of the identity, so a write needs one date's table. Only the primary has tables. They are dropped whenever the
log's end is not the one that they last saw, which covers failed appends, reconciliations and promotions with one comparison.
The check moved from the event loop to the disk queue, because it may read batches.

## Replacing a receipt

| Option | Why not |
|---|---|
| Expire the old batch, then insert a corrected one | Two sequences: a cut between them lacks the whole batch |
| One record that holds the old batches' other baskets | They would expire with the correction, and one record could hold the whole window |
| **The header lists the removed basket indexes** | |

Counting sees the old batch leave and its remainder enter, so it needed four lines. The cost is that one corrected receipt
recounts its batch twice. A header of version 1 is a valid header of version 2 with the same chain hash, so nothing is migrated.

## The command line

A table's batches get random ids. An id derived from the content was wrong: a repeated batch returns its original outcome, so
a reload after an expiry, or a correction back to the first version, would do nothing. Input without ids keeps derived ids,
which are all that stops two concurrent runs, and steps over expired ones.

The stored content hash is a sum over baskets. Prefix sums over the input therefore find a stored batch at any offset, and the
sum over a source recognizes a shuffled file. The same code recognizes the files of 0.1.0. What it cannot decide is whether
other receipts of such a site and date overlap them. Matching single baskets would drop every new "milk only" receipt, so
`ingest` refuses and names `--source`.

## Speed

Thread CPU microseconds for a batch of 578 baskets, in a loop, best of 14 passes:

| Step | Without ids | With ids |
|---|---|---|
| Parse | 140 (text) | 826 with Jackson; 234 with the fast path |
| Encode and hash | 157 | 179 |

`IngestionBenchmark`, 7.5M baskets into fresh processes, the primary pinned to one core of a machine at a load average of 45
on 32 cores. CPU seconds of the primary for each third; 5.0 is 500,000 baskets a second. One run each.

| Load | CPU seconds |
|---|---|
| 0.1.0, text, 10-minute batches | 22.6, 8.7, 9.2 ([11.6, 6.9, 5.8](site-ingestion.md#small-batches-second-attempt) on an idle core) |
| `--ids`, 10-minute batches, parser compiled by C1 only | 21.2, 14.2, 11.3 |
| `--ids`, 10-minute batches | 22.1, 10.7, 11.4 |
| `--ids`, one-day batches | 8.3, 4.0, 4.8 |

The parser was first in a package that one-site processes exclude from C2. Moving it saved 8% of the request threads' time, far
less than guessed. **Ten-minute batches miss the target**, as they did without ids. Even after 13,000 requests a third took
8.5 s, of which the request threads took 4.8 s and the disk queue, with the receipt check, 1.3 s. Zstandard is about a fifth of
the samples and the rest is flat. A request with several batches remains the untried option.

Eleven-digit ids with random gaps add 1.3 bytes a receipt on disk (164 MB against 154 MB).

Side by side with 0.1.0, unpinned, on the same busy machine, one run each:

| | 0.1.0 | Now |
|---|---|---|
| Acknowledgement p99 at 20 writes a second, during cold queries at 0.05% and 0.005% | 108 and 45 ms | 54 and 45 ms, with ids |
| `ingest` of 2M FIMI baskets: wall and client CPU seconds | 8.5, 9.8 | 9.2, 9.3 |
| `ingest` of 1M receipts in CSV | 13.1, 21.1 | 15.9, 23.8 |

Two further runs without a baseline, at load averages of 45 to 80, had p99 values of 66 to 126 ms, so the 50 ms target needs
a measurement on an idle machine.

Reading no longer overlaps sending, which is the price of inserting nothing from a bad file. The first spool quoted every name
as a string, and took 21% more client CPU time than 0.1.0 for the FIMI file.

## Corrections, and days without ids

The site took any batch id that starts with `v1.` for a file of 0.1.0, and skipped every later batch with the same items. That dropped
new receipts, and still let an edited export count twice. The site now guesses nothing: new receipts of a date with baskets
without ids are refused unless the request calls them additional. `ingest` says so by itself only if it has found every such batch
in its input. It also reads the run hashes in the ids of 0.1.0 again, which the previous release had ignored.

**Replacing several dates in one sequence.** A record has one date, and the window, the scopes and the expiry all rely on that.

| Option (only the last was built) | Outcome |
|---|---|
| Expire the dates' batches, then insert | A cut between them has an empty day |
| A batch with a date for each basket | Changes every reader of a batch's date, and still limits a correction to 64 MiB |
| **Staged parts, and one record that activates them and clears the other batches** | Counting sees only revisions, which it already handles |

A cleared batch takes 13 bytes in that record, where a list of basket indexes would take 4 bytes a basket.

**A receipt that two batches brought.** A midday export of 230 receipts, the final one of 478, and the expiry of the first left 248.

| Option | Outcome |
|---|---|
| Hand the shared receipts to the later batch | Not built: an expiry would need a payload, or several sequences |
| Record which batches a batch skipped receipts of | Not built: after chains of corrections it names too many or too few |
| **Store the skipped ids, compare at the expiry, and refuse** | Exact. Only dates with a skipped or replaced receipt read anything. |

The command line hid half of this fault: it found the midday batch in the final export by its hash and never sent those receipts. It now
sends them unless the whole date is its own earlier run. Undated receipts are sent again under the date that they have in the window.

**A rerun after a correction** advised `--replace`, which undid it, and would have brought a voided receipt back silently. The replaced
versions are still in the old batch's payload, so the date's index knows them at no cost on disk, and skips them.

**The cost of one correction.** Counting saw the whole batch leave and its remainder enter. A refresh now reads only the baskets that differ
between the two revisions. With 5 replacements a second in days of 83,000 receipts, the p99 of a warm query fell from 1.70 s (0.054 s beside
inserts) to 0.081 s (0.080 s beside inserts); one run each on a busy machine. It still decodes the batch's payload.

A check with a real 0.1.0 cluster found that an undated file without ids, renamed and edited at its start, middle and end, loses all three
sampled runs and counts again. Refusing every undated file beside batches of 0.1.0 would stop nightly jobs for 90 days, so that remains.

## No samples

That last double count showed that samples cannot work: for any sample there is an edit that avoids it.

| Option (only the last was built) | Outcome |
|---|---|
| More runs, or a sketch of the baskets in the batch id | A threshold on similarity. Padded codes change every basket, and two days of one store share their small baskets |
| The site intersects the baskets | The same threshold, and it reads a whole window for an undated file |
| Always require `--source` | The first load needs an option that protects nothing yet |
| **Refuse unmatched input beside other baskets of its site and date** | No threshold. `--additional`, `--source` or one command for all files states that they differ |

A dated nightly file has its date to itself, so it needs no option. An undated one meets every date. The other baskets may be any client's,
with or without ids. Java, Python and HTTP always name their input by its batch id, as `--source` does, so they did not change. The exact
hashes stay: they resume, skip and extend without a question. 144 lines of sampling and the hashes in new batch ids are gone.
