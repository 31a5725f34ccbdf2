# Short clean files are refused

**Found by** the developers (input-grammar.md). **A stated limit for short files.**

**How it shows.** Of 300 random slices of groceries, 14.7% with 10 lines, 5.3% with 50 and 0.7% with 400 exit with 2 and ask for `--header-rows`.

**Cause.** 37 of the 44 refusals at 10 lines, and 12 of 16 at 50, are a leading line whose items do not recur, such as `bottled beer`. That is byte for
byte the form of `corner shop` above the same baskets, which this rule refuses in 91% and 99% of the slices. Any rule that accepts the first reads the
second as a basket, so the refusal stays: it costs one option, and a miss changes every support. Most others are a line with `UHT-milk` or
`Instant food products`, the only capitals in the slice, which is the form of `Second till`.

**Measured again** with 2,000 other slices of each length (300 of 400 lines). 0.3.0 and this release refuse the same numbers, and misread none:

| Slices of groceries, percentage refused | 10 lines | 50 lines | 400 lines |
|---|---|---|---|
| Clean | 12.4 | 4.5 | 0.7 |
| Of these, for a rare leading line with one item | 7.5 | 2.6 | 0.7 |
| For a rare leading line with several items | 3.9 | 0.2 | 0 |
| For a leading line that is written unlike the others | 0.4 | 0.2 | 0 |
| For an isolated inner or last line | 0.8 | 1.6 | 0 |
| Below the title `corner shop` | 91.2 | 99.5 | 100 |
| Below the header `north,spring` | 57.2 | 98.2 | 100 |

The two large rules are those that refuse the titled slices: without the first, `corner shop` is a basket, and without the second, `north,spring` is.
So no rule was relaxed.

**Fixed.** The rule saw only 400 lines, so a long file was refused although its later baskets had the item. `SuspectedTitle` now defers that refusal, and
drops it once each value of the leading lines has occurred beside another item. A repeated title does not satisfy that.

**Cost.** Such a file is refused only after it has been read.

**Test.** `BasketReaderTest.rareFirstLineIsBasketIfLaterBasketHasItsItems`. `AmbiguousInputTest.rareFirstBasketThatEqualsATitleNeedsAnOption` has the limit.
