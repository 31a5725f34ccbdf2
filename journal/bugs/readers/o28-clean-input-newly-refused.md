# Clean input that 0.3.0 read was refused

**Found by** the independent test of loading, in this round's fixes of W12 and W19. **Partly fixed.**

| Input | Cause | State |
|---|---|---|
| A directory of `sales.2026-03-01` and `sales.2026-03-02` | `MixedFormatCheck` exempted only an extension of digits | Read |
| A directory of `sales.aa` and `sales.ab` | The same | Read, if the names differ only in two letters after the last period |
| 15 receipts with an unused column of two random values for each line (6 of about 75 generated tables; none with 60 receipts) | `hasIdRanges` | Still refused; `--ignore-column` decides |
| `dt=2026-01-18/x.dat` with `--date 2026-01-18` | The unused partition has dates | Read, if every value equals `--date` (bug-w46-numeric-date-partitions.md) |

**Not chosen.** Accepting all equal stems: `sales.dat` beside `sales.bak` would count twice.

**Why the table stays refused.** If both values occur in nearly every one of a few long receipts, the table equals that of two tills which number their
receipts alike, sorted by receipt and item. A higher minimum would merge those tills' receipts with status 0. The reproduction script therefore still exits with 1.

**Test.** `InputOptionsTest.readsDirectoryOfRotatedOrSplitFiles`.
`dateWithoutRoleMayEqualTheStatedDate` has the case of `dt=`. `AmbiguousInputTest.knownBugShortTableWithUnusedTwoValuedColumnIsRead` is expected to fail.
