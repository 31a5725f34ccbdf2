# W5: `--additional` did not recognize repeats

**Found** by the independent test of 0.3.0. A directory and then its two files, or two files and then their shuffled concatenation, gave 800 baskets for 400.

**Cause.** One input was compared with one source at a time. A directory's batch spanned its files, and a concatenation spanned two sources. Without `--additional` the
fallback refused such input; with it, nothing did.

**Fix.**
- A batch without ids ends with its file, and an input that consists of batches of another source is present. An equal one below 100 baskets is refused.
- Hashes are sums, so an input, or all inputs of the command, are compared with every subset of up to 16 sources or batches of their site and date, and with consecutive ones beyond that.
  This finds the directories of earlier releases when all their files are named.
- With `--additional`, stored batches are searched at every offset, up to a million probes.

**Not chosen.** The site could count how many of the input's baskets it has. Two days of one store share their small baskets, so that needs a threshold ([receipt identity](../../decisions/receipt-identity.md#no-samples)).

**What remains.** `--additional` states that the input repeats nothing. A true subset of one stored batch, such as one file of a directory that 0.3.0 loaded, or an edited copy, has no hash in common with the window. The [lookup of overlaps](../../decisions/overlap-lookup.md) has since found all but the smallest.

**Cost.** A directory of many tiny files without ids takes one request for each.

**Tests.** `IngestCommandTest.additionalRecognizesTheFilesOfADirectory` and `additionalRecognizesAShuffledConcatenation`.
