# W23: the Java client read a comparison with intervals as empty

Found by the independent test of 0.3.0 (`java_client_reads_interval_comparison_as_empty`): `readResult` returned 0 rows and no error.

**Cause.** `ResultParser` skipped `countLowerBound` and `countUpperBound`, and a table's row count is the length of its counts.

**Fix.** The parser reads both. A comparison has no estimate, so the lower bound stands for it. Any other row without a count is an error, so a
future column cannot empty a result again. No cost.

**Tests.** `ResultParserTest`.
