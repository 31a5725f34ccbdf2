# O47: a refused `expire` did not report the batches that it had removed

**Found** by the third independent test of the clients; 0.3.0 has it too. A source had two dates, and a later source shared receipts of one. `expire --source` removed the other date, exited with 2
and printed only the conflict, which suggested that nothing had changed.

**Cause.** Each batch expires by itself, and `ExpireCommand.run` printed its counts only on success. A site that is down, a misspelled second source and a list of batch ids had the same effect.

**Fix.** Every failure after an expiry states the numbers of expired baskets and batches, and how to complete or undo the command.

**Not chosen.** A check before the first expiry. Only the site knows which receipts two batches share, and it has no request for a dry run. The listing shows only that a batch has skipped some receipts, so
a check in the client would refuse valid expiries.

**Cost.** None. The command is still not atomic, and an expiry whose reply is lost is not counted.

**Test.** `LateRequestTest.refusalAfterTheCheckReportsTheExpiredBatches`.
