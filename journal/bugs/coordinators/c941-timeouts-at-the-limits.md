# C941: queries below 0.05% time out after large events at 600 sites

**Found by** the full-size run of 0.5.0, and again in [that of b57f5ebb](../../measurements/limits.md#the-events), which has the figures and the four causes. **Open.** No test on one machine shows it.

Left to try:

- Find what an expiry leaves that slows the next failover. [Alone](../../measurements/multiplied-limits.md#x3-alone), X3 is no slower than in 0.5.0.
- Let a leader whose workers lag for seconds, or whose machine has a high steal time, hand over to a current follower.
- Give the followers' copy of the log a share of the leader's link that does not shrink with its scheduling delay, or pause the deep tier, even while it is used, before they lag by gigabytes.
- Let the followers, which are idle, add an expiry's excesses.
- Send a site's counts while it scans, and predict an expiry's changes from the site's own counts: about 4.8 bits for an itemset instead of 7.4, by my estimate.
