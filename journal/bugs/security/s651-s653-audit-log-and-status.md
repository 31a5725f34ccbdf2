# S651 to S653: the audit log missed requests, and `status` showed masked sizes

**Found by** the independent tests of analyses and of open leads, with a script for each.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| S651 | A request that was refused for its role or for overload had no line. One nested 500 levels deep got 500, and none either. | The handlers wrote the line, and those refusals precede them | One wrapper around each audited route records any refusal that has no line yet. Bodies are at most 32 levels deep. | `AuditLogTest.recordsEachRefusalOnce`, `recordsARequestThatIsNestedTooDeeply` |
| S652 | 3,000 repeats of one tag's value hid the other tags | Repeats were removed only from a field that is itself a list | They are removed at any depth, and each tag is truncated by itself | `AuditLogTest.paddingHidesNoOtherTag` |
| S653 | An analyst read the number of itemsets at `minCount` 1 and 2 in `status` | It did not ask the policy | It omits the sets below the mask, and all tiers. The first fix kept the tiers above it, but the independent test of the fixes showed a scoped one with a floor of one basket. | `ScopeDisclosureTest.statusOmitsTheSizesBelowTheMask` |

An early refusal is recorded without its body: reading that would take the memory whose lack caused the refusal, and the request selected no basket.

**Cost.** Such a refusal waits for one sync.
