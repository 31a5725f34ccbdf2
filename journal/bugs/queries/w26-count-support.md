# W26: `count` printed a support that excluded the truth

Found by the independent test of the clients. Its script is lost, so the case was rebuilt from the code.

**Cause.** With a date range, the basket count of an absent site is unknown, and the reply omitted such baskets. The command divided both bounds by that
number: 100 to 600 of 100 to 600 baskets became a support of 1 to 6, although 1/6 is possible. It also rounded bounds to the nearest digit.

**Fix.** `/v1/counts` has `basketCountBounds` and `siteBasketCountBounds`. The command divides each bound by the opposite bound of the baskets, and
rounds outward. The mask of small counts takes the upper bound as a site's size. `watch` and the base of `compare` print the bounds too. No cost.

**Test.** `CountCommandTest`.
