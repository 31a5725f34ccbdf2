# Rules on approximate results

While a site is off, a result has intervals, and may list an itemset without all its subsets.

- **Bounds.** Plain interval arithmetic gives a confidence above 1 and a negative conviction, because it lets the rule's
  count exceed its antecedent's. The upper bound instead caps the count at the side that would otherwise have to grow.
  That is the measure at three integers, so the exact comparison with a minimum still applies.
- **Missing subsets** are added with bounds from their supersets and `unlistedUpperBound`. Dropping their rules would omit
  true ones.
- **Pruning** needs bounds that never fall from an itemset to its subset, so both are propagated first. The property test
  then found one more exception: with an antecedent of at most 0 baskets, conviction rose as the antecedent shrank, and a
  limited page differed from the start of the whole list.
- **Order.** Sorting by upper bound would put the least known rules first, so `sort` uses the lower bound.

The top 100 rules of 814,000 approximate itemsets took 0.9 s, against 0.26 s for 612,000 exact ones, on a loaded machine.
