# O361: `unlistedUpperBound` rose at one cut

**Found by** [the eighth check](../../measurements/fault-check.md#the-eighth-check) of clients' requests under faults: from 146 to 186, at a `minCount` of 600.

**Cause.** A stream's later answer could have any bound below `minCount`, for two reasons. Counts from an earlier cut give a weaker bound, and a row that proves infrequent leaves the listing and enters the bound.

**Fix.** An answer that lists a row which may be infrequent states at least `minCount` - 1. The next answer can then always keep the lower of both bounds.

The minimum alone would be unsound for a dropped row. Keeping such rows listed was rejected: it shows itemsets that are known to be infrequent, and needs a copy of the tier's intervals.

**Cost.** Beside an uncertain row, a complete listing's bound is `minCount` - 1 instead of a lower value. The bound can still rise with the threshold itself, as when a date range's basket count becomes known.

**Tests.** `ApproximationTest.unlistedBoundBelowTheMinimumCountDoesNotRiseAtOneCut`, which asserted the rise before, and `rowThatProvesInfrequentDoesNotRaiseTheUnlistedBound`, which was not run without the fix.
