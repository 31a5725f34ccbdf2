# Fences for late requests

## Problem

A client that gives up on a request closes its connection, but its kernel keeps retransmitting the bytes. The independent test of loading saw such a request run 27 s after a short outage had begun, and
remove a reload that had been acknowledged meanwhile ([L550](../bugs/loading/l550-late-requests.md)). Batch ids did not help: an expiry of dates has none, a skipped load stores none, and a second command has new ones.

## Options

| Option | Why not |
|---|---|
| Reset the connection, which discards its unsent bytes | The JDK's client has no such option, a killed process cannot do it, and a proxy may hold the request |
| A request id that the site remembers | Covers the repeat of a running command, but not the request of one that has failed |
| Send the sequence of the check, and refuse if the partition has changed | The first plan. A load that finds its baskets present writes no record, so a late expiry would still undo it. And tills change today's partition all the time, so an upsert of it might never pass. |
| A deadline in the request | Needs clocks that agree, and a client would have to wait for it before it reports a failure |
| A fence with the sequence, and the primary's memory of what it has promised since | Chosen |

## Design

`GET /fence` returns the end of the log and a counter of the primary's `FenceHistory`. That history has three kinds of event for a range of dates: a removal, a confirmation that stored nothing, and an adoption.
`FencedWrites` has the conflicts of each request, which [the manual](../../docs/ingestion-api.md#fences) lists. The log answers the precise questions, such as whether a replaced receipt is younger than the fence.

- **A refusal changes nothing.** A client that still waits for it gets a new fence and repeats. An abandoned request has nobody to do that, and this is the whole distinction.
- **An expiry of dates leaves later batches** instead of being refused, so tills cannot starve it. Its repeat finds nothing, and reports the counts of the first request.
- **Inserts of loads are fenced too**: a late one would undo an expiry or an overwrite. A till's plain write is not, because it is always stored, so its batch id is known.
- **A repeat has no second effect.** A request that finds nothing before its fence is not refused, because its client would take a new fence and remove later writes ([L951](../bugs/loading/l950-effects-of-repeats-and-refusals.md)).
- **An erasure ignores confirmations.** The first version did not, and its search of a large window would have restarted after each overlapping export. It is permanent, so on time it would have had the same effect.
- **An upsert conflicts by receipt.** `ConfirmedReceipts` keeps the keys and item hashes of the last 262,144 confirmed lines. Beyond those, and after a skipped check, whose receipts the site never sees, the date decides ([L573](../bugs/loading/l573-fence-repeats.md)).
- **A till's expiry is no event.** A fenced write finds it in the log, and conflicts by receipt ([L778](../bugs/loading/l772-uncertain-order.md#l778-a-late-upsert-undid-a-tills-expiry-fixed)).
- **A repeated batch id is a confirmation**, although it never reaches the planner's insert.
- **The history is in memory**, and bounded. A fence from another process, an earlier epoch or before its oldest event is stale. No format changes, so nothing depends on the cluster version.
- **Nodes of 0.5.0** answer 404, or refuse the parameter after a failover. The clients then send the request without it, as that release did.

## Cost

One more round trip for each fenced request, which the primary answers from memory. An upsert is compared twice if the log has grown since its fence. A refused request is uploaded again.
An overwrite of a date to which a till writes during every attempt fails after `--retry-seconds`; before, it removed those writes.

A replacing `ingest` of 100 receipts, in 12 alternating runs on a machine with a load average near 200, took a median of 1,823 ms (1,699 to 2,115) against 1,725 ms (1,581 to 2,319) with 0.5.0.
The paired differences had a median of 61 ms and quartiles of -146 and 238 ms, so the runs show no difference beyond their noise; they also include every other change since 0.5.0. `GET /fence` alone took a median of 2.0 ms in 200 requests on the loopback.

Not covered: requests without `fence`, and the coordinators' documents, whose conditional writes are separate.
