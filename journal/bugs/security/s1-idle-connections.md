# S1: idle connections without a token ended a site

**Found by** the independent test of 0.3.0.

**How it showed.** About 3,300 keep-alive connections that requested only `/health/ready` exhausted a heap of 384 MiB.

**Cause.** Nothing limited connections, and Jetty gives each a header cache of 100 KB at its second request.

**Fix.** The cache is off. `ConnectionLimit` permits one connection for each 256 KiB of heap, from 1,024 to 16,384, and at most a quarter of the file descriptors, which the log's files need too.

| At the limit (only the last was built) | Verdict |
|---|---|
| Stop accepting, as Jetty's `NetworkConnectionLimit` does | The same idle connections would lock out every client with a token |
| A limit for each address | Tills behind one NAT address share it, and a local cluster has only one |
| Close the connection that has been unused longest | Chosen. A connection is safe while a request that needs a token runs on it, and such a request renews it. Public requests do neither. |

**Other places.** The node port accepted any number of peers without a certificate for 16 s each. It has the same limit, for connections whose `Hello` is pending; see
[C12](../coordinators/c12-handshakes-and-reserve.md). HTTP threads were already limited to 3,500.

**Cost.** During a flood, a client's idle connection is closed before its timeout of 30 s. The cost of parsing headers without the cache was not measured.

**Tests.** `HttpServerTest.closesOldestUnusedConnectionsAtTheLimit`, `MutualTlsTest.evictsSilentPeersButNoIdentifiedOne`.
