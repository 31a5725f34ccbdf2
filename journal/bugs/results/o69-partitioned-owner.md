# O69: the results of a cut-off leader got 410 (partly fixed)

**Found by** the independent check of clients' requests under faults, in two histories.

**How it showed.** A leader lost its links to the other nodes and was replaced. It still served its results, but the other coordinators answered 410 for them.

**Cause.** `LeaderRouter` took every former leader that fails its polls for frozen. The polls use the node port, and a test connection to the query URL proves nothing, because the kernel of a frozen process accepts it.

**Fix.** For such an owner, the peer sends a request to the query URL, and redirects if any byte returns within 1 s. A TLS server returns an alert, so the test needs no credentials.

**Cost.** The 410 for a frozen owner takes 1 s.

**Tests.** `PartitionedLeaderTest` and `ResultLifetimeTest.successorRedirectsToASilentOwnerThatServesTls`.

## Limit: the peer cannot reach the query URL either

It then observes the same as after a power loss of the owner, so no reply is right in both cases. A redirect or 503 would keep every client from repeating its query after a power loss. Copying each
result to the peers before its answer would add a transfer of up to 5 million rows to each query. The owner still serves the result, and a client that gets 410 repeats its query.
`ResultLifetimeTest.resultOfAnOwnerThatOnlyClientsReachDoesNotExpire` is expected to fail.

A redirect that only `X-Silent-Node` lifts was also considered. It keeps the promise here, but after each power loss it sends every client without that header, such as `curl`, to a dead host.
The 410 is the safe default: it gives no wrong rows, and names its remedy. docs/guarantees.md states the limit.
