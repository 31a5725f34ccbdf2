# W59: Python stripped a line separator that `ingest` keeps

**Found by** the independent test of the clients. 0.3.0 has it too.

**How it showed.** Receipt ids ended with U+0085, which is an ellipsis of Windows-1252 decoded as Latin-1. Loaded through both clients, 100 receipts counted as 200.

**Cause.** Python's `strip` removes U+0085, U+2028 and U+2029, and Java's `trim` does not.

**Partial fix.** Python refuses such an item or id, so nothing counts twice. Reading it as the other client does was rejected in both directions: each has stored its own spelling
since its first release, and a repeated load would count twice after the upgrade. The finder's script still fails, because it requires equal rows.

**Fix in 0.5.0.** Python keeps those characters, as `ingest` does. The site now normalizes ids for all clients, and a reload of what Python 0.3.0 stored
has other items under the same key, so it is refused and cannot count twice.

**Tests.** `test_line_separator_is_read_as_by_ingest`, `test_frame_gives_the_counts_of_ingest`.
