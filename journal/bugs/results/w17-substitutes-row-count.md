# W17: the metadata of substitutes had a wrong row count

Found by the independent test of 0.3.0 (`substitutes_metadata_has_wrong_row_count`): `itemsetCount` was 3 with 0 rows.

**Cause.** `ResultDescription` counted the stored pairs. An item that is in no basket has no substitutes, which only the page of substitutes knows.

**Fix.** Answers, exports and saves share `describeSubstitutes`. An analyst's masked count of the item may be above 0, so an analyst gets rows where an
administrator gets none. Storing the author's number would have revealed that 0, so a saved description has both numbers. No cost.

**Test.** `ResultLabelsTest.substitutesOfAnAbsentItemAreDescribedWithoutRows`.
