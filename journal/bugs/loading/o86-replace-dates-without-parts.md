# O86: `replaceDates` without parts threw `NoSuchElementException`

Found by the independent test of the clients. Every failure of the Java client should be a `BordermineException`.

**Cause.** The method read the last element of the list without a check.

**Fix.** An empty list names no date, so it gets `INVALID_ARGUMENT` before any request.

**Cost.** None.

**Test.** `BordermineClientTest.rejectsReplaceDatesWithoutParts`.
