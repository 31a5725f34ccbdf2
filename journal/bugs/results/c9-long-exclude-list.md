# C9: a long `exclude` list blocked other clients

Found by the independent test of 0.3.0 (`long_exclude_list_blocks_other_clients`). Two requests with 160,000 short codes held both filter threads, and a query with
`timeoutMs` 5000 took 30 s.

**Cause.** `Set.copyOf` probes linearly, and short codes have neighbouring or equal hash codes, so building the set is quadratic. The scheduler was fair, but
cannot interrupt a turn.

**Fix.** `HashSet`, whose buckets become trees, for excluded items and categories, for the sides of rules, and for the sites of a scope. The other lists are
limited by the length of a URL, checked before they are copied, or open only to administrators. No cost.

**Test.** `ItemsetFilterTest.longExcludeListTakesLinearTime`.
