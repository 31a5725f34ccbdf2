# Python raised built-in exceptions, and `InvalidInputError` after an insert

**Found by** the independent test of 0.3.0.

**Cause.** An insert is one request for each site and date, and the error of a rejected one was raised as if it were the only one. Wrong arguments and
malformed replies reached library code unchecked.

**Fix.** If any other request of the call succeeded or has an unknown outcome, a rejection is a `PartialInsertError`, which names those sites. A reply
with `duplicate` counts too, because it may answer this call's own retry. `convert_errors` turns the exceptions of wrong arguments into
`InvalidInputError`. Replies are parsed under `convert_reply_errors`, which gives `INTERNAL`, because the request may have had its effect. An exception
of the caller's `on_progress` passes unchanged.

**Not chosen.** Expiring the inserted batches: their ids could not be used again. Checking all batches first: another writer can come between.

**A wrong test.** `test_receipts_of_the_command_line_count_once` expected `InvalidInputError`, and its next line asserted the count that the same call
had raised. It now expects `PartialInsertError`.

**Cost.** A program that catches `InvalidInputError` for a conflict in a frame of several dates or sites must also catch `PartialInsertError`.

**Tests.** `test_errors.py`; `test_malformed_reply_is_an_internal_error`.
