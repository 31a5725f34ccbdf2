# Python did not retry the second failure of a long request

**Found by** the independent test of 0.3.0.

**Cause.** The retry time began at the first failure, and began again only when a stream yielded a value. A comparison sends only heartbeats until its
answer, and a count or a download sends nothing, so a failure a minute after the first was final.

**Fix.** A heartbeat restarts the retry time, until the query's own timeout has passed. For a silent request, a health check that the node passed before it
failed does. An error reply restarts nothing, so a node that keeps refusing still ends the call.

**Tests.** In `test_retries.py`: `test_second_failure_of_long_comparison_is_retried`, `test_second_failure_of_long_count_is_retried`,
`test_heartbeats_do_not_extend_retries_beyond_the_timeout`.
