# C660: an erasure wrote an unreadable record, and the primary could not start again

**Found by** the independent test of the core.

**How it showed.** A till had sent its day with `replaceDates=true` 1,440 times. Erasing one of its receipts got 500, all later writes 503, and the restarted primary "cannot recover the log".

**Cause.** The size of a record's fields has 16 bits, and was written unchecked. The erasure named the id, its key and its hash once for each version.

**Fix.** No header with larger fields can be created, whatever the write. An erasure names each spelling once, and takes a record for each 2,000 versions. The format is unchanged.

**A log that 0.5.0 has already written** still fails. The record was never acknowledged, so that node starts with an empty directory and copies its peer's log.
Reading it, with the size taken modulo 65,536, would commit a record that a replica of 0.5.0 cannot parse.

**Tests.** `ErasureTest.removesMoreVersionsThanOneRecordCanName`, `recordWithOversizedFieldsIsRefused`.
