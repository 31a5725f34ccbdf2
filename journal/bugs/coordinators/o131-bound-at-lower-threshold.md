# O131: `unlistedUpperBound` rose when a top-k search lowered its threshold

**How it showed.** At one cut, a stream's `(minCount, unlistedUpperBound)` ended with (4, 3), (3, 4), (2, 1), (1, 2).

**Cause.** The first guess was the filter for closed itemsets, which the query had. The numbers refuted it: the bound rose only where the new
`minCount` equalled it. An incomplete listing raises its bound above `minCount`, so that it need not rise when a date range's basket count narrows.

**Fix.** That increment is omitted if the stream's previous answer at the same cut has stated the bound. A listing is complete only below `minCount`, so equality still marks it as incomplete.
All clients already compare in that way. The simulation's history check permits equality only in a run that continues a stream.
