# A site's memory account, and the eviction of scoped tiers

## Problem

Idle scoped tiers ended a site ([C747](../bugs/sites/o746-o748-memory-of-idle-tiers.md)). Their size at a site is mostly explicit candidates, which the leader does not know. A site's other budgets added up to more than its heap.

## Who evicts

Counts at a site are a cache: a standby has always counted a scoped tier on request.

| Option | Verdict |
|---|---|
| Sites report each tier's bytes, and the leader evicts | Each heartbeat would grow with the tiers, the site would depend on the leader to survive, and one short site would cost all the others their counts |
| The site evicts any version that is not active | A large build also waits between its steps, for as long as its slowest site needs. It would be counted again at each step. |
| The same, but the largest and the most recent are exempt | Two concurrent builds break any such rule |
| The leader marks the versions of finished scoped tiers (chosen) | One number in the announcement, since they come first among the pending ones. Under a leader of 0.5.0 nothing is marked, and the limit refuses instead. |

Over its budget, a copy spares the tiers of the last 30 s, or two large watches would evict each other at each commit. Near its limit it spares none. A refusal at one copy makes all copies of the process evict, because the leader's next attempt needs their memory.

## The account and the live heap

In MiB, sampled every few seconds after a full collection, on three busy cores. The samples miss short peaks. An idle process has 17.

| Script of the limits test | Heap | Highest live heap | Account then |
|---|---|---|---|
| 300 scoped tiers | 400 | 183 | 161 |
| The same | 256 | 121 | 98 |
| `topK` over 900,000 rare items | 256 | 80 | 47 |
| A staged load beyond the item limit | 400 | 62 | 171 |
| 3M rare items | 1,024 | 164 | 152 |
| Twelve analysts with scoped queries near the plan limit | 256 | 144 | 91 |
| The same | 1,024 | 478 | 593 |

The largest gaps, up to 200, were at an empty account. The one that was examined was the reusable buffer of the scans, which is held softly.

## What remains

Scans are limited by their threads and are not in the account. An empty budget admits any request, so one batch of the largest size is parsed however full the account is ([C1108](../bugs/sites/c1100-c1108-uncharged-memory-at-sites.md)).
