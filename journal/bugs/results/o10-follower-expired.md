# O10: a follower called a live result expired

Found by the independent test of 0.3.0 (`follower_reports_live_result_as_expired`). With its link to the leader cut, a follower answered 410.

**Cause.** `LeaderRouter` took a silent owner that it did not know as the leader for frozen and replaced.

**Fix.** That needs a known successor. A coordinator that knows of no leader may itself be cut off, and answers 503.

**Cost.** During an election, the result of a dead leader gets 503 before 410.

**Test.** `ResultLifetimeTest.followerWithoutALeaderDoesNotReportAResultAsExpired`.
