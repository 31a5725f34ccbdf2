# Independent tiers, and freshness apart from counting

## Problem

The number that matters is the p99 wait with 40 analysts. One query in twenty is at 0.005%, so the p99
is a 0.005% query. In the starting design such a query starts a round in which each changed site sends
its differences for a million counters, and a query that arrives during a round waits for the next one.
On a 2 Mbit/s link one batch of the largest site is several hundred milliseconds of transfer, and the
0.05% queries behind it would wait too.

## Decision 1: probes

A query needs to know that no acknowledged operation is missing. It does not need the counting to happen
after it arrived. So the two are separate:

- A **probe** asks each site for its committed position. It is some tens of bytes, needs no plan, and is
  answered on the site's event loop. Probe rounds overlap freely.
- A **refresh** moves one site's share of one tier from one position to another. Sites move
  independently, because differences add up in any order. There is no round and no barrier.

While analysts are active, a site's commit triggers its refresh at once. Each batch has to cross the link
once in any case, so this costs few extra bytes, and the usual query then waits for one probe round trip
to the farthest site. That is the lower limit for a fresh answer without leases.

Rejected: refreshing to the position in a heartbeat without a probe. It saves one round trip for a batch
that commits just before a query, but a site restored from a backup could then get a diverged history
published before any probe had compared its chain hash.

## Decision 2: a tier is a whole plan

The starting design has one plan, tiers inside it, and a counted sequence for each site and tier. But a
lower floor means a lower quota, which changes the cap of every existing candidate, and needs a full scan
at each site in any case. So lowering the floor saves almost nothing by being incremental.

Each tier is therefore its own plan with its own quota, totals and cut. Sizes grow by a factor of about 40
from 0.05% to 0.005%, so the small tier adds a few percent to the large one. One mechanism then covers five
things that were separate: a cold query builds a tier; count-ahead builds one in idle time; growth extends
a copy of one at a pinned cut; shrinking rebuilds one; and a failover restores them from a checkpoint.

## Decision 3: poll and expand in one step

Textbook order is: report candidates, poll them, expand the frequent ones. That is two round trips and
two scans a level. Here a polled candidate is expanded in the same step, before its total is known,
provided that both itemsets that it joins are known to be frequent in the whole chain. The condition
matters: without it, one site's repeated 45-item order keeps its cap sums above the floor on every level
and the expansion walks through 2^45 subsets. With it, a wrong guess costs one level.
