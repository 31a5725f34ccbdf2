# C20: a slow link between the nodes of a site stopped its writes

**Found by** the independent test of the core, from a lead in the list of known bugs.

**How it showed.** Behind proxies of 100 kB/s, one batch of 100,000 baskets was never acknowledged, and neither was any later write. `status` showed
"no reply within 7 s".

**Cause.** Each timeout ran from the start of a transfer: 5 s plus 1 s for each MB that the primary sent, 20 s for a fetch, and 2 or 20 s for a spare. The next
connection started the same message again. Both copies also counted the transfer as silence, which can start a replacement.

| Option | Result |
|---|---|
| A lower assumed rate | Moves the limit, and delays the detection of a real stall |
| Smaller groups after a timeout | One record may have 64 MiB |
| Doubling the timeout after each failure | Wastes the link, and the copies still look silent |
| **Timeouts that restart on progress** | Chosen. The transport already acknowledges each chunk of a bulk message. |

**Fix.** A connection reports that chunks arrive, at either end. That restarts the reply timers of the primary and of a spare, and counts as contact. Messages
above one chunk are now bulk messages; the limit was 256 KiB. A spare whose transfer has lasted 2 s no longer counts as caught up. Surveys have only
small messages. The coordinators' transfers among themselves were not examined.

**Result.** With those proxies, the insert takes 24.5 s and an empty replica catches up in 26.8 s (one run on a busy machine).

**Cost.** A link that is slow but moves is not replaced by a spare. One chunk of 16 KiB must arrive within 2 s, so the limit is now about 8 kB/s.

**Tests.** `SlowLinkTest`, whose five cases failed first, and `TcpNetworkTest.bothSidesSeeTheProgressOfABulkMessage`.
