# C81: the nodes of a site ignored the peer addresses of their own bundles

**Found by** the repair of the tests on `ProxiedCluster`, after the [redesign of epochs](../../decisions/site-epochs.md). No release has it.

**How it showed.** A primary dialed the address that its replica announces. If only a proxy or NAT address from its bundle reaches the replica, the site took no write. Release 0.4.0 used the bundle
until the first replacement. In the fault tests both addresses worked, so replication would have bypassed the proxies that partition it.

**Cause.** An epoch holds each member's own view of its address, and replication and following dialed that.

**Fix.** `PeerRoutes` records the dialed address at which a node has announced another one. All connections to that node use it, until it fails. Always preferring the bundle was rejected: it is outdated after a move.

**The timeouts had another cause.** Without TLS, a member id has the data directory's path relative to `cluster.json`, so that a local cluster can move. The fixture restarted each process from another
`cluster.json`, and the sites waited for their former members. It now starts a new cluster from those files.

**Test.** `LocalityTest`, `PartitionedLeaderTest` and `FaultHistoryTest`. `ProxiedCluster` now makes the announced addresses unreachable.
