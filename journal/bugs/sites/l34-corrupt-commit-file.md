# L34: a corrupt `committed` file let a corrupt last record pass as torn

**Found by** the tester of the operator's tools.

**How it showed.** The coordinator was down during the last write. After a reboot, the replica's disk was empty, and the primary had one wrong bit in its last record and one in
`committed`. An exact answer had 10 of 20 baskets.

**Cause.** The fix of [L15](l15-corrupt-last-record.md) took a file with a wrong checksum for an absent one, although most of it still identified the record.

| Option | Result |
|---|---|
| Keep a damaged last record whenever the file is corrupt | One power loss can tear both the unsynced file and the next record, and would then stop the site. Not built. |
| A second file | Another write for each commit, and the same gap after one more fault. Not built. |
| Use what remains of the file (chosen) | The checksum corrects one wrong bit, which also covers a corrupt record header. With more damage, a frame is committed if the file has its checksum or its chain hash. |

Neither value is written before the commit, so a torn file matches an uncommitted record only by a collision of 32 bits.

**More damage.** If the file names no record at all, the tail is ambiguous; see [L15](l15-corrupt-last-record.md).

**Cost.** No write and no format changes. A recovery with a corrupt file computes up to 192 checksums of 20 bytes, and one for each frame.

**Tests.** `LogStoreTest.commitFileWithOneWrongBitRevealsACorruptLastHeader`, `commitFileWithCorruptBytesKeepsACorruptLastPayload` and, for the opposite error,
`tornCommitFileNeverCommitsATornRecord`.
