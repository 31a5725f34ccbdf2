# S310 to S312: small counts in the adjusted lift and in packed trees (fixed)

Found by the [independent check of disclosure](../../measurements/disclosure-check.md). No release has them.

## S310: a saved view showed an item of one basket

An analyst saves rules with `adjustedLift` and a filter, and then asks the saved result for the rules of another item y. The reply was 200 if one basket of a 20-basket site had y, and 400 if none had.

**Cause.** The save keeps the profiles of the view's items, and of the items in 5% of some site's baskets. A request succeeded if all its items had a profile.

**Fix.** The save also keeps the list of the view's items, and only that list decides. Keeping just the items that are common in the chain would still depend on one basket in a scope of 20.

**Test.** `SavedMeasuresTest.refusalDoesNotShowWhichItemsAreCommonAtASite`.

## S311: the estimate without a site depended on a masked count

An item has 44 baskets, nearly all at a site that is off. `adjustedLiftEstimate` was `null` if the other sites had none of them, and a number if they had one. Their counts are both shown as 0 to 4.

**Cause.** An item's sizes are merged until each range has 5 baskets, which assumed that its total has. A rule guarantees that only for the sum of all sites.

**Fix.** A smaller total counts as 4, like a masked upper bound. Refusing the estimate was the alternative, but a chain of 600 sites usually has one off.

**Test.** `AdjustedLiftTest.maskedResultDependsOnNoSmallTotal`.

## S312: a packed tree had lower bounds of 1 to 4

With the counts 5, 7 and 100 and five expired baskets, NDJSON had the lower bounds 0, 0 and 95, and the packed tree 0, 2 and 95. The 2 also follows from the estimates, so it broke the mask and showed no further basket.

**Cause.** A batch gets one offset if its two extremes have the same one. That proves it for limits, but the mask is a step, and changes nothing at 0.

**Fix.** The batch's lowest lower bound must also be above 0.

**Test.** `TreeResultTest.lowerBoundsBetweenTheExtremesAreMasked`.
