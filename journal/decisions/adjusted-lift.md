# The adjusted lift

In Complete Journey the median pair of categories has a lift of 2.53, only because large baskets hold everything. The adjusted lift divides a rule's lift by the lift that it would have if items were
independent among baskets of equal size.

## Choosing the model

A right model gives 1 on data that has real basket sizes and item frequencies, and nothing else. A prototype computed the median over the frequent pairs of six data sets,
each randomized in two ways: by permuting the items of all lines, and by swaps that keep both margins exactly.

| Model of the expected count | Medians |
|---|---|
| From the histogram of sizes and the items' totals alone, in several forms | 0.69 to 1.83 |
| The product of the items' shares in each size | 0.667 to 0.978 |
| The same, times (s − 1) / s for the size s | 0.99 to 1.144 |
| Hájek's approximation for sampling without replacement, with d = s | 0.849 to 1.014 |
| The same, with d reduced by the rule's own items | 0.854 to 1.014 |
| The same, with the true d = Σ p(1 − p) over all items | 0.969 to 1.015, but it needs the profile of every item |
| The same, with d reduced by the items of at least 5% support (chosen) | 0.964 to 1.015 |

The first would have needed no further scan. It fails because items differ in how they depend on the size: fuel is bought alone.

| Data set, support | Permuted | Swapped |
|---|---|---|
| Complete Journey categories, 1% | 0.997 | 0.997 |
| Its departments, 0.1% | 0.974 | 0.983 |
| Its products, 0.05% | 1.015 | 1.013 |
| Groceries, 0.5% | 1.007 | 1.010 |
| Retail, 0.2% | 1.004 | 0.999 |
| Bakery, 0.5% | 0.964 | 0.972 |

On the real category pairs the median is 1.014. Product pairs at 0.1% keep a median of 1.28. The extension of the correction to three or more items was a heuristic, and was not calibrated.

## The exact model, since 0.6.0

That heuristic gave independent items an adjusted lift of up to 6.02 ([W640](../bugs/results/w640-w644-single-analyses.md)). Hájek's formula approximates conditional Poisson sampling for large d, and a store's departments have d near 1.
`FixedSizeModel` now computes that model itself. With the distribution of the number of lines before the conditioning, a set S has the support Π p × P(s − |S| lines without S) / P(s lines).

| Question | Choice | Rejected |
|---|---|---|
| Fitting | One item at a time, with prefix and suffix distributions. That is iterative proportional fitting, which converges. | Updating all logits at once, which oscillates for two items |
| Items without a profile | A Poisson pool of negligibly rare items | Profiles of all items: about 7 MB a site for 100,000 |
| A rare item among few | With up to 256 distinct items, all are modeled. Each site returns its 257 most frequent, so the union shows whether there are more, however baskets are divided. | The pool alone: two rare items that fill it are expected together half as often as they should be. A refit for each rule costs a thousand times more. |
| A class of several sizes | A padding item makes the mean size an integer | Conditioning on the class's range, whose fit diverges for merged classes |

The rejected options were reasoned about, not built. The profiles and their messages are unchanged, so saved results and sites of 0.5.0 work, with fewer modeled items.
An analyst can tell from small changes whether a scope has over 256 distinct items, which names none.

On 400,000 baskets of 400 independent items, with 150,000 rules, the range of `adjustedLift / lift`, which should be near 1:

| Items in the rule | 2 | 3 | 4 | 5 | 6 | Time of `mine`, one run on a busy machine |
|---|---|---|---|---|---|---|
| 0.5.0 | 0.984 to 1.012 | 0.973 to 1.008 | 0.965 to 1.002 | 0.950 to 0.991 | 0.934 to 0.975 | 2.7 s |
| Now | 0.986 to 1.017 | 0.983 to 1.020 | 0.980 to 1.021 | 0.985 to 1.023 | 0.989 to 1.004 | 5.4 s |

With 8 items it equals an enumeration of all baskets to six digits.

### What the independent test of that model found

| Case | First version | Cause | Now |
|---|---|---|---|
| 257 items, of which 8 below 5% fill the larger baskets | 5.6 for 1, worse than 0.5.0 | The pool was chosen by overall support, but its error follows an item's share of a class's lines | Such an item is modeled too. The condition is linear, so some site sees it. Its second term keeps out the random items of a class with two baskets. |
| 16 items in every basket, and 8 others | 0.80 | The class's typical size invented a pool, and one padding item allowed only two sizes | The shares give the mean size. Geometric padding spans the class, which is the conditioning on its range; fitting its ratio keeps the convergence fast, and a mean at the range's end is one size. |
| A site is off, with a date scope | An estimate of 1.53 for every pair | The midpoints of counts were divided by the upper bound of the baskets | Lower bounds, and the baskets that those cover |

The table above is of the first version. Items below 0.01% of the baskets that fill a class are still modeled as a pool.

## Counting

Each site counts the baskets of each item in 64 size classes, at the answer's cut. The first round returns the items that are common at some site, which include those that are common in the chain.
The second counts those and the rules' items everywhere. The result therefore does not depend on how baskets are divided among sites, and equals that of `mine`.

## Disclosure

The profiles never leave the coordinator, but a ratio can be solved for them. For a masked token, sizes are merged until each range has the minimum count of baskets, and again for each item,
so no result depends on a smaller count. The ranges themselves [can show](../measurements/disclosure-check.md#limits-that-are-new) where a count reaches the minimum.
