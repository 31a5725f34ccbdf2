# P-values, and substitutes

## Problem

The documented recipe for substitutes was "rules with a lift below 1". A rule needs a frequent pair, and two milks are almost
never in one basket, so the recipe gave nothing, or donuts. Ranking rare pairs also needs a measure of evidence: a lift of 0 means
nothing if 0.3 baskets were expected.

## Fisher's exact test

Times are for one one-sided test, on one core of a busy machine.

| Option | 155,000 baskets | 1 billion baskets | Outcome |
|---|---|---|---|
| `FisherExactTest` of Commons Statistics 1.2 | 0.2 ms | 222 ms | Rejected. It evaluates every term of the tail, and takes `int` cells, but the chain has 4.5 billion baskets. |
| The library's probability of one count, then the ratio of consecutive terms until they vanish | 0.4 to 0.8 µs | 2.7 µs | Chosen. The library's test is the reference in a property test, and SciPy on real receipts. |

Above 2³¹ baskets the one probability is a quotient of three beta densities, which take doubles. I expected 9 digits; against
50-digit sums the error reached 1.2e-7. The documents promise 6.

Wrong guess: that the library's two-sided test could be a reference too. It differed in 96 of 20,000 small random tables. For
`[[2, 1], [8, 9]]` it gives 0.605, where the symmetric distribution gives 1: a tie between two rounded probabilities is lost. Ours
counts probabilities within 1e-9 as equal, and the test sums the library's probabilities with that tolerance.

One-sided values are monotone in each count, so intervals give true bounds. The two-sided value is not, so a comparison has a single
value, at the smallest change.

## Storing substitutes

| Option | Outcome |
|---|---|
| A plain reply, as for `/v1/counts` | No paging, export or saving, and each new sort counts again. |
| A comparison of "baskets with the item" and "all baskets", whose ratio is the lift | The item's count would be a basket count, which is never masked. |
| An ordinary result of the items and their pairs, whose view shows only the items | Chosen. Masking, retention and the stored format needed no change. |

Wrong guess: that milks would lead the list for milk 995242 in Complete Journey. Product 6534178, fuel, comes first, because it is
bought alone. Milks follow, and a category removes the fuel.
