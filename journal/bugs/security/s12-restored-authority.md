# S12: a restored deployment directory undid a revocation

**Found by** the independent test of the operator's tools, from a lead in the list of known bugs.

**How it showed.** A token was revoked, and the deployment directory was then restored from an earlier backup. The nodes ignored the next revocation. The one after it made the first token valid again.

**Cause.** Of two lists, the longer counted as newer and replaced the other: on loading a file, on receiving a list, and in deciding whether a peer needs one.

**Fix.** A node keeps the union. It cannot sign one, so it stores and forwards every signed list that adds an entry, as several PEM blocks. Peers compare a hash of the
serial numbers instead of their count. The authority never sees the nodes' lists, so `revoke` could not have refused instead.

**Cost.** The `Hello` frame changes its meaning (protocol 4), and a node with an outdated list sends it once too. `revoked.pem` on a node can hold several lists.

**Test.** `MutualTlsTest.listOfARestoredAuthorityUndoesNoRevocation`.
