# L61: a staged part that was resent with another date replaced its first date

**Found by** the independent test of the core, from an earlier lead. 0.3.0 has it too.

**How it showed.** Python's `replace_dates` got 422 for two wrong dates, after it had staged the first. The call was repeated with the right dates and the same `batch_id`, and succeeded.
It cleared a date that it did not name, with 100 receipts, and left the named one unreplaced.

**Cause.** A repeat ignores `date`. That is harmless for a batch that has taken effect, but the effect of a staged one is still to come.

**Fix.** While a staged batch waits, a request with another date is no repeat, and gets 409. The site is the one place that Python, Java and plain HTTP all pass.

**Cost.** This is an exception to the promise that a repeat's `date` does not matter. For a waiting part, that promise conflicts with the one that a replacement acts on the dates that the client names.
The corrected call needs a new batch id.

**Test.** `DateReplacementTest.waitingPartWithAnotherDateIsNoRepeat`.
