# Caps as a function of the count

## Problem

The starting design gave each site a quota from the coordinator, and let the site report a cap with
headroom, and again only when its count passed that cap or fell to half of it. That makes a cap depend on
the history of reports. Three of the ten known counterexamples come from this state (a lost report, a
confirmation under an old quota, a repeated reply), and it has two more costs:

- The coordinator must hold every site's caps, so that it can replace one site's share when that site
  restarts or its other copy takes over. The prototype's figures give 600 sites x 20,000 to 165,000
  untracked pairs at 0.005%: 13M to 100M entries, before triples.
- An aggregator cannot add caps up, because the coordinator needs them by site.

## Options

1. **Hysteresis with a hash of the held caps** (the starting design). Fewest reports in steady state.
2. **Fixed quotas in the plan, deterministic caps.** No report history, but a site that is loaded after
   the plan was made keeps a quota near 0 and reports every candidate that occurs. That needs a guard,
   and every membership change needs a new plan.
3. **Quota as a fraction of the site's own baskets, deterministic caps.** `quota = floor(quotaSupport x
   baskets)`, `excess = count - quota` rounded up to a power of two of at most an eighth of the quota.
4. Like 3 with the basket count rounded to four bits, so that the quota rarely moves. Rejected on paper:
   a site that sits on a rounding boundary would change all its excesses with every insert and expiry.

## Decision

Option 3, the only one that was built. Every reply is then a pure function of (plan version, from, to):

- Both copies give the same bytes, so a late request simply goes to the other copy too.
- A site keeps nothing per coordinator. A new leader, even with an old checkpoint, asks for the
  difference from the positions in that checkpoint.
- Excesses are linear. The coordinator keeps one sum per candidate, and aggregators add them.
- The quotas always sum to less than the floor count, whatever the sites' sizes do.

The price is that a count on a rounding boundary can cross it repeatedly, and that a quota step of 1
moves one in `step` of the reported excesses.

## Candidates are joins, not the strict border

A strict border itemset has all its subsets expanded. Expanding one itemset can then create candidates
in rows far from it. The plan uses the join of two expanded siblings instead, which is a superset of the
border. New candidates then lie only beside or below the newly expanded itemset, so an incremental scan
can skip every other subtree, and the kernel needs no subset lookups. The bound stays sound: every
untracked itemset has a subset that is either a candidate or tracked and not expanded.

## Later

Since 0.2.0 the coordinator also stores each site's replies, and aggregators no longer add them. The caps are still a function
of the count, which is what makes that cheap; see [independent-plan-versions.md](independent-plan-versions.md).
