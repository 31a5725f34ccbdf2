# C599: two running clones counted as one member

**Found by** the inventory of documented limits, and emulated by the independent test of open leads. With equal machine ids and paths, a primary and its spare passed epoch 200 in 30 s, and a pair never started.

**Cause.** The third node took each message for a restart of that member, and the clones ignored each other.

**Fix.** A node that hears its own member id under another node id leaves the site until its restart, unless it serves or votes. Its status names the clone and the remedy. The directory's lock rules out two running processes of one real member.

**What remains.** Clones that never run together are one member with an old disk, which the site tolerates once. Two that serve in different epochs both stay.

**Test.** `SpareTest.cloneOfARunningCopyStaysOutAndSaysWhy`, which fails without the fix.
