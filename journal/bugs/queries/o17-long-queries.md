# O17: long queries lost their bounds and their retries

Found by the independent test of 0.3.0 (`allow_approximate_prints_nothing_after_60_seconds`, `second_failure_of_long_query_is_not_retried`).

**Bounds.** The converged result expired after 60 s while its query waited for 300 s, so `--allow-approximate` had nothing to download. The query now
leases the result of its last line. Downloading each answer in the command was rejected: it costs every query, and helps no other client. Cost: a waiting query
keeps one result.

**Retries.** `NodeGroup` measured the 60 s from the first failure of a request, even if it had then streamed for minutes. The time now starts again if the
failed attempt delivered a line after at least a second, within the query's timeout. Any line is not enough: a server that fails after its first line would be
asked for the whole timeout. Watches already did this.

**Tests.** `ResultLifetimeTest.lastAnswerOfAWaitingQueryDoesNotExpire`, `BordermineClientTest.laterFailureOfALongQueryIsRetriedToo`.
