# S2: staged baskets permitted a small scope

Found by the independent test of 0.3.0 (`staged_baskets_permit_small_scope`). A date with one basket and a staged batch of 10 was open to an analyst.

**Cause.** `Window.countBasketsByDay` took the stored size of each unrevised batch. A staged batch is stored whole, and enters the window only by its
first revision.

**Fix.** An unrevised staged batch counts as 0. The other readers of that size, `Forecasts` and `SegmentCache`, estimate work with it and need the stored size,
so `Operation.basketCount` is unchanged. No cost.

**Test.** `CorrectionCountingTest.stagedBasketsAreOnNoDate`.
