# An early snapshot for a lagging answer

## Problem

A site may lag after 1.8 s, and the goal for a query is 2 s. While one site was slow, half of all queries with multiplied sites ended at 2.0 to 2.2 s,
which alone is 4% of the day. The snapshot, the durable cut and the next pass of the event loop all followed the 1.8 s.

## Decision

From 1.55 s on, `EarlySnapshot` takes the snapshot and publishes its cut. At 1.8 s the query decides as before which sites lag. It uses that snapshot only
if they are the same sites, the tier has settled no other version, and no other answer has raised the query's cut. Otherwise it takes a new one.

| Option | Why not |
|---|---|
| Sending the prepared answer whenever it would be a lagging one anyway | The share of lagging answers would be the same, but a site that arrived at 1.7 s would lag |
| Holding a whole answer | The query would need a second state machine, or be unable to answer when the last site arrives. Listing takes milliseconds. |

An entry of the coordinators' log also confirms the leadership. The early one is written after the query began, so it does that too.

## Gain

In `EarlySnapshotTest`, with syncs of 100 ms, the answer arrives within 1,815 simulated ms instead of after 1,926. It gains nothing when late sites keep
arriving, as on slow links in a launch, and then costs up to one snapshot every 40 ms, which queries share. It was not measured alone with multiplied sites.
