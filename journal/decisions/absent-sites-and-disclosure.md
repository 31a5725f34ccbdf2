# Disclosure while sites are absent

## Problem

[The check of a scope](scope-subtraction.md) assumes that an answer has the counts of all its sites. Bounds beside an absent site are the exact sum of the others plus a public width. That sum is a scope which nobody
checked (S700). With 600 sites some are always off, so refusing every such answer would end the analysts' work.

## Rule

A *pool* is a set of sites that hide each other's small parts. An analyst's answer has the counts of all of a pool, or of none of it. Pools that overlap withhold each other.

| Pool | Sites |
|---|---|
| Small sites | Their unit |
| A boundary of dates or groups | The sites whose periods it divides |
| A date of a tag | `TagPool`: the sites with a small cell, and those that connect them to the large cells. It applies only if the request tells its cells apart. Sites are ordered by their baskets of that date. |
| Several tags | All sites, if any date has a pool |

An absent site whose dates or tags are unknown may be in any pool of dates or tags, so all of those are withheld. For tags they then include a site with each large cell.

**Why it holds.** Without its pools, a scope of sites and dates is a permitted one, so the earlier proof covers it. For tags, a combination with few baskets is 0 on every large edge of a date's graph. The pool has all small edges,
the tied cells, and paths of large edges between them. On the pool every answer has the form "site plus cell", as the chain's scopes have, so it covers a cut of the chain's graph. Outside the pool all edges are large.
Periods across dates are not proven. `ScopeIsolationTest` checks them by rank, for the answers of all outages together, with known and unknown dates. It has one tag; several tags have two single cases, and a grouping has none.

## How counts are withheld

| Reply | Method |
|---|---|
| Counts by site, subsets, comparisons' further counts | The site gets the interval from 0 to its size |
| Groups and size profiles | The other sites count again, at the same cut |
| Converged answers of queries, watches, comparisons and substitutes | A second query of the other sites, widened to the first answer's cut |
| Interim answers | Omitted |

The engine names the `partialSites` of each answer. A site whose stored vector covers the tier is not one, so the usual outage of a warm tier costs a query nothing. In an analyst's counts every lagging site is partial, since what its vector proves depends on the itemset ([S1166](../bugs/security/s1160-unchecked-inputs.md)).

## What was tried

| Option | Outcome |
|---|---|
| Refuse when a pooled site is absent | With tags every site is pooled. Not built. |
| Round or perturb the bounds | The threshold still shows each count, one query at a time. Not built. |
| Check the present and the absent sites as two chains | Two outages that differ by one site show that site. Not built. |
| For tags, the sites that fail the check alone, extended until they pass | Built. The rank test refuted it within a second: such a pool depends on the selected values, so two selections split each other's pools. |
| For tags, every site with a small cell on any date | Sound, but with hours nearly every store has one, at 6:59 or 22:01. The chosen pool leaves the common hours free. |
| Report the second query's cut | The first query's next answer could then have an earlier one |

## Cost

A withheld site widens the bounds by its size, and the second query builds a tier of its own. Neither was measured at full size. A tag value that is small at many sites withholds them all while one of them is off.

# The setting of a stored result

A read cannot repeat the check of a saved result, whose windows are gone (S701). So each retained and saved result has a `SettingRange`, and a read compares it with the current setting.

The check is not monotonic, since periods move with the setting, and running it for every value would cost a pass over all windows each. The range therefore ends at the size of the scope's smallest
site, day at a boundary, or cell, up to which nothing is pooled. If that is below the checked setting, the range is that setting alone; a first version also permitted all lower ones (S1161). Bounds are masked when they are computed, so an approximate result keeps the setting of its time.

0.5.0 ignores the field, so the format's version stays. A result without it is hidden if it has bounds (S1163). Otherwise it is checked against the current windows at its first read on each leader. A site of unknown dates does not hide it: its save has checked that site, and
otherwise each failover would hide the dated reports of earlier releases. *Limit:* such a result may have a small day that has since grown or expired.
