# W640 to W644: single analyses that differed from their definitions

**Found by** the independent test of analyses, with a script for each. All failed at 0.5.0 and pass now.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| W640 | Exactly independent items had an adjusted lift of 0.22 to 6.02 | A first-order formula for pairs, extended by a heuristic | [The exact model](../../decisions/adjusted-lift.md#the-exact-model-since-060) | `AdjustedLiftModelTest` |
| W641 | `recommend pasta --saved weekly` answered for the saved basket | Only an option could override a view, and these items are positional | They override it too | `TagsTest.recommendationIsTheBestRuleOfEachConsequent` |
| W642 | A download's category filter and `search` ignored an item group | Without a level, downloads used the item catalog, which has no entry for the group | The groups of the result's scope are added to the current catalog | `TagsTest.itemGroupCountsAsOneItem` |
| W643 | `maxPValue=0.05` dropped one direction of a pair whose p-value is 0.05 | A rounded value was compared without a tolerance | One comparison, with the tolerance of Fisher's ties, for rules and substitutes | `RuleGeneratorTest.maxPValueIncludesAnEqualValue` |
| O644 | Python's `fetch_itemsets` raised `KeyError` on substitutes | It expected `support` in every exact answer | It moves that column only if present | `test_analyses.py` |

For W642, storing the group's entry in the saved result was the first plan. Deriving it from the description needs no new format, repairs the results that 0.5.0 saved,
and follows the current catalog as other items do.

**Why the tests missed them.** The oracle of `ValuesTest` repeated the product's formula, and that of `RuleGeneratorTest` its rounding: the latter failed once the product was right.
The first now enumerates all baskets, and the second uses integers.

**Cost.** `mine --adjusted-lift` of 150,000 rules took twice as long. A site's first reply for the adjusted lift has up to 257 more profiles.
