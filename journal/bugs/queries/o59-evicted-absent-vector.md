# O59: a query of another site evicted the only vector of an absent site

Found by the independent test of the query engine (`scoped_query_evicts_absent_vector`); a regression of the fixes of C2 and C13. With one
site down, a large query of the other discarded the only tier. A query with `allowLag: unreachable` had been exact, and then got intervals
as wide as the absent site's basket count.

## Cause

`MemoryPolicy` took any idle tier as a victim. Only the eviction of unused tiers knew that an unreachable site cannot count again. Both
budgets of `EvictionPolicy` lacked that test too.

## Fix

A reservation and the default budget spare a tier in service that has a vector of an unreachable site. The exception is a tier that another
one covers, with the same space, no higher support and no earlier sequences. The scoped budget evicts tiers with such vectors last.
Exempting them there would leave their number unbounded, because scoped tiers that are built during an outage borrow the vector.

Cost: a query that does not fit beside such a tier gets `OVERLOADED` until the site returns, even if its scope omits that site. That query
can be repeated, whereas the vector cannot be recovered. A site that is slow, or does not yet count as unreachable, protects no tier.

Test: `TierMemoryTest.scopedQueryDoesNotEvictTheOnlyVectorOfAnAbsentSite`. The changes to the two budgets have no test of their own.
