# W102: one wrong clock misdated Python's undated receipts after a takeover

**Found by** the independent test of request histories.

**How it showed.** A replica whose clock was 13 h ahead became the primary, and reached the spare 10 s later. An undated `insert_receipts` in that time got tomorrow's date.

**Cause.** A primary's clock stands in for that of a replica that has not answered yet, and so outvotes the coordinator's. An insert needs the replica, and never sees that.
The lookup did not need it, and Python sends the lookup's `today` as the date of the batch.

**Fix.** That of [L47](../membership/l47-replaced-primary-lists.md): a lookup first waits for an exchange with the replica, whose reply has its time. Until then it gets 503, and Python retries.

**Cost.** None beyond L47's.

**Test.** `LookupDateTest.promotedReplicaWithAWrongClockReturnsNoDateBeforeItsReplicaAnswers`, which got tomorrow's date before that fix. The original case on real processes
detected the takeover by a successful lookup, which no longer occurs. It passes when it also accepts `REPLICA_UNAVAILABLE` as that sign.
