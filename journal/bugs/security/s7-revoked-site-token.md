# S7: a revoked site accepted its revoked token

**Found by** the independent test of 0.3.0.

**How it showed.** One `cluster revoke` named a site's certificates and its ingestion token. 20 s later the site still accepted inserts and expiries with that token.

**Cause.** The tick of a connection closed a revoked peer before it forwarded the list.

| Place | State |
|---|---|
| A connected peer | Gets the whole list before the close frame |
| A peer that was off or cut off at that time: its handshake failed, so it could never get the list | The accepting side completes the handshake, checks the certificate at the `Hello`, sends the list and closes. No handler is attached, so no message is delivered. |
| A connection to a revoked server | Still fails in the handshake, because the connecting side sends before the peer's `Hello`. That node gets the list when it connects to its parent. |

The list is signed and holds only serial numbers, so a revoked peer learns nothing else from it.

A related find is in bug-s12-restored-authority.md.

**Cost.** A revoked peer causes a whole handshake. **Test.** `MutualTlsTest.revokedPeerReceivesTheListAndDeliversNoMessage`, connected and reconnecting.
