# S661: a node with an expired certificate kept its connections

**Found by** the independent test of clients.

**How it showed.** A primary whose certificate had expired went on replicating. The spare did not take over, and no client could write.

**Cause.** An open connection was checked only for a revocation.

**Fix.** It also closes when the peer's certificate expires. The remaining time is taken at the handshake and runs on the monotonic clock: with the wall clock, one jump would cut a node off from all its peers.

The first fix checked only at each tick, and the finder's script failed in one of two runs. The likely cause is that a resumed TLS session skips the validation. The check now also precedes the first message.
The script loads one file under two dates, so it now needs `--additional`.

**Test.** `MutualTlsTest.closesAnOpenConnectionWhenItsCertificateExpires`.

**Cost.** A connection that was opened before a renewal is opened again when the former certificate expires.
