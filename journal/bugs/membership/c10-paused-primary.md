# C10: one paused process stalled `ingest` at healthy sites

**Found** by the independent test of 0.3.0. With one of three site processes paused, the sites without a copy there were not loaded within 40 s.

**Cause.** An upload above 256 KiB got no health check, because it may saturate a slow link. It waited for the idle timeout of 60 s while it held one of the 16 permits.

**Fix.**
- Each buffer that the connection takes counts as a response. Only an upload that has stalled gets a health check, with 4 s instead of 2, because the kernel may still be sending its end.
- Before a site's first upload, `ingest` sends its primary an empty lookup, without a permit. Otherwise 200 frozen sites would hold the 16 permits in turn.

**Not chosen.** Releasing a permit after a fixed time lets all 600 sites upload at once over slow links, each with a body of up to 8 MiB in memory.

**Cost.** One more small request a site. A primary that freezes during the load holds its permits for about 4.5 s.

**Tests.** `BordermineClientTest.largeWriteFailsOverFromPausedNode` and `slowUploadOutlastsFailingHealthChecks`; `IngestCommandTest.uploadWaitsForAReplyOfThePrimary`.
