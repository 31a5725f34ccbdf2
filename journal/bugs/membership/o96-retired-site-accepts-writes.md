# O96: a retired site that keeps running acknowledges writes

**Found by** the independent test of the operator's tools. 0.3.0 does the same.

**How it showed.** After `retire-site`, `ingest --site` exited with 0, and no answer had its baskets.

**Why it is no bug.** A retired site is promised to be in no answer, and a site accepts writes without a coordinator, so it may never hear of its retirement. The writes are durable:
the finder found them in a backup, and counted once after `add-site`. docs/membership.md now says so.

**Later.** Release 0.6.0 [tells a retired site](l501-outdated-settings.md), which then refuses writes.
