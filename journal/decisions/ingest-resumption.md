# Repeating an ingestion without counting twice

[Receipt identity](receipt-identity.md) has replaced this design.

**Problem.** A site ignores a repeated batch id, so `ingest` must choose the same ids for the same data and different
ids for different data. Both errors are silent: a double count, or lost baskets.

| Batch id | Counterexample (reasoned, not built) |
|---|---|
| File name and index | A renamed file counts twice; tomorrow's `sales.csv` conflicts |
| Hash of the batch | Equal batches of two files count once; an appended file's last batch counts twice |
| Hash of the whole file and index | Needs a first pass, so no pipe; an appended file counts twice |
| Hash chain over the prefix | The last batch again; `--spread` and then `--site` counts twice |
| A local state file | Missing on another machine; stale after an expiry or a restore |

**Chosen.** The id holds the source, the routing options, the partition, the first basket's index and a content hash;
the log adds the basket count. A run reads the logs, recognizes an input by its first batch, and cuts the input at the
logged boundaries. Each rule below closes one counterexample:

- The first batch is acknowledged before any other is sent. Otherwise an interrupted, renamed file is not recognized.
- New batches wait in a temporary file until all logged ones are verified. Otherwise an edited file is half inserted.
- The id has a generation. Otherwise the unchanged batches of an expired and corrected file are dropped as duplicates.
- The logs are read again at the end, because a write of a killed run can commit after the first read.
- Receipts are sorted by date, site and id, so that a re-sorted export has the same batches.
- Two small files can be equal by chance (one night-time basket). Below 100 equal baskets the command asks.

**Overlap.** Recognizing an input by its first batch left silent double counts under default options: a corrected copy
under a new name, a file with lines added at the top, and a January-February export after a February-March one. We had
called that undecidable. It is not, because independent sales never repeat a sequence of distinct baskets.

| Option (only the last was built) | Outcome |
|---|---|
| Require `--source` | Every first run needs an invented name, and a second name still counts twice |
| Compare every batch hash, not only the first | One inserted line shifts all boundaries; a one-batch file has no other hash |
| MinHash of a batch's baskets | Independent days share their common baskets, so it needs a threshold and a long id |
| Three hashes of 8 consecutive distinct baskets in each id, against a rolling hash of the input | Independent of offsets; 51 bytes a batch and one lookup a basket |

The baskets of a run must be distinct, or eight coffees in a row would match. The whole lookahead (at least 50,000
baskets) is checked before a batch is sent. Three samples, because edits at both ends of a file are common. A renamed file
that keeps no sampled run (shuffled, or under 8 baskets) still counts as new.

**Measured** with 7.5M baskets (439 MB) over 4 local sites, on 32 shared cores at a load average near 60, one run each:
11.3 s for the first run (12.8 s of client CPU), 4.5 s for a repeated run, which parses and hashes but sends nothing,
and 2.6 s to refuse changed options.
