# C942: a coordinator behind a slow link never copied the reply log

**Found by** reading the code for [C941](c941-timeouts-at-the-limits.md), in whose run a starved leader sent its followers only 1 to 9 MB/s. 0.5.0 has it too.

**How it showed.** In simulation, a follower that lacked 120 MiB on a link of 500 KiB/s stopped at 3 MiB for good. Such a follower is never ready after a restart. By the code, a new leader that fetches over that link never serves.

**Cause.** Each fetch had 16 MiB and a timeout of 20 s, and a timeout closes the connection. Below 0.84 MB/s, every fetch was lost just before its end.

**Fix.** `FetchLimit` starts each connection at 1 MiB. The size doubles after a fetch of under 5 s, up to the 16 MiB, and is halved after a longer one. The serving side measures that, so no message changed.

**Not chosen.** A target below the 1.5 s after which a follower counts as silent would also make the leader notice a slow follower's lag. But the cleaner would then wait for that follower all the time, which is [C940](c940-cleaner-waits-for-followers.md).

**Cost.** Four more round trips at the start of a connection. A burst on an idle slow link still loses one fetch, which takes 20 s.

**Test.** `FetchLimitTest`. Its two slow links failed without the fix.
