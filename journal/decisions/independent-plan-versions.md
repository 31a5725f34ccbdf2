# Sites advance independently in plan version

## Problem

In 0.1.0 a tier was one plan with sums at one cut. Growth copied the tier, pinned a cut and needed every site's reply to
each step. With one site off no tier was built or grown. A lower floor was a new plan, sent and counted from nothing.

## Options for the coordinator's state

| Option | Cost | Verdict |
|---|---|---|
| Sums for each plan version | An advancing site must send its old counts again, to move them between sums | Rejected on paper |
| Sums of the sites at the newest version; a late site is subtracted | Each step must remove the polled candidates from each site's excesses. That decodes 600 vectors, about 6 core-seconds a step by the codec's figures. | Rejected on paper |
| **One sum over all sites, each under its own version** | A total covers the sites that track the itemset, an excess sum the others | Built |

The third works because an excess is a function of the count. When a site sends the count of a polled candidate, the
coordinator computes the excess that the site had reported and removes it. No stored vector is read in an ordinary step,
and the site retracts nothing. Vectors are decoded only for sites that lack the settled version, for a retired site, for a
subset of the sites, and for a count request that lacks a site.

Refresh and expansion became one request, `AdvanceTask`, between any two (version, position) pairs. A site has one in
progress for each tier, which makes the rule "apply a reply only if both match" hold by construction. A restore checks it
explicitly, because it replays stored replies that may be missing or from another leader.

## Where the vectors live

The design said "off the heap". Three tiers down to 0.002% need about 10 MB a site, or 6 GB. Direct buffers count against a
limit whose enforcement calls `System.gc()`, and shared arenas need reference counts because forks share vectors. They
must also reach the followers. So each reply is written through to the checkpoint store and a vector is a list of keys;
the page cache does the rest. The same entries are the write-ahead log of the sums, so a failover loses almost nothing,
and a build in progress resumes. A vector that is lost is fetched from its site again in the background, which is also how
the checkpoint of 0.1.0, which has no vectors, is migrated.

An exact answer that holds an unreachable site waits until the followers have that site's replies. Without that, killing
the leader right after the answer lost the only cut at which an exact answer was possible.

## Two phases in a step

A step's scan takes seconds, and a site cannot refresh a tier while its advance is in progress. With 600 sites some site
always has a new batch, so every warm query of the tier would wait for the scan. Options:

- Apply the step's reply although the position has moved. Unsound.
- Send the step optimistically and repeat it if a refresh overtook it. Sends counts twice, on the slow links most often.
- **Prepare first**: the site scans while refreshes go on, and the advance that follows needs no scan. One more round trip.

The preparation also restores something that independent versions had removed: until any site has moved, a refused step can
be replaced by a smaller one. Predicted steps skip it, because their tier serves nobody yet.

## Bounds on candidates that an absent site never had

The design bounds them by the sum over the absent sites of each one's highest bound on an itemset that it does not expand.
Sites with their own assortment each have some such itemset far above their quota, and six of them would exhaust the slack.
The engine keeps the *surplus* above the quota for each itemset instead. A join exceeds the quotas by at most the surpluses
of its two sides, and the lower of both bounds counts.

A named candidate is also bounded by the totals of its two sides. 0.1.0 polled it whenever its caps reached the floor.

## Borrowed vectors

A rebuilt tier has a new chain, so an absent site has no version in it. It borrows the site's vector from another tier. If
the two plans order the items differently, their joins do not correspond, and the only sound bound on an unnamed candidate
is the site's highest cap. A new tier therefore inherits the item order of the deepest tier. The price is that a rebuild no
longer sorts the items by their current popularity.

## A ladder of tiers

One tier down to 0.002% would make a query at 0.05% wait for refreshes about 40 times as large as it needs. Bands inside one
tier would need a position for each band and a rule for the excesses between them. A fork gives the same effect with no new
concept: it starts with the parent's plan, sums and vectors, so no count is sent twice, and the parent goes on serving. The
price is that a batch is counted once for each tier.

## Refusing a hopeless threshold

A proof that a result exceeds 5 million itemsets takes about as long as computing it. The policy extrapolates the slowest
growth of the deepest tier's last three octaves and refuses at three times the limit. Without a deep enough tier it lowers
in stages of ten. Data whose size levels off after three steady octaves would be refused wrongly; the message says that
the size is extrapolated, and lowering in smaller steps corrects the estimate. A pilot sample at a few sites was considered
and not built: it needs about 2.5 s, and tiny sites cannot provide it.

## Mistakes

- The first version polled an itemset twice. An absent site's excess for a candidate stays in the sums after the others
  have tracked it, and the planner took it for a new candidate. The brute-force model found it in its third seed, and the
  cluster simulation too.
- `TierModel` and `BoundsPropertyTest` then passed 4,000 seeds. `RefutedRulesTest` has the counterexample to each simpler rule.
