# O122: a restricted query exceeded the result limit

**Found** by the independent test of the clients, and reproduced on the real programs. With `maxResultItemsets` 1,000, a warm tier grew through 70 equal baskets of 12 items.
The unrestricted query was refused, but one with `include` and `maxLength` 8 returned 1,816 rows (P110). The rows were those of the restricted result; only the limit was skipped.

**Cause.** `AnswerBasis.listExactResult` applied the limit only if the tier had the query's own search space, because a wider tier lists more than the result.

**Fix.** If a wider tier's listing exceeds the limit, the itemsets of the query's space are counted, and that number decides. The suggested threshold refers to that space too.
The steps of a `topK` search remain exempt, because they send only the top rows.

**Cost.** One pass over the query's part of the plan, only if the whole listing exceeds the limit.

**Test.** `OutdatedCountsTest.limitAppliesToARestrictedResultOfAWiderTier`.

**Approximate lines** before the refusal also listed more rows than the limit. Such a line is now omitted by the rule of the refusal, applied to its own snapshot.
A listing that only its allowance makes larger is still sent, because its query will be answered. Test: `OutdatedCountsTest.approximateAnswerStaysWithinTheResultLimit`.
