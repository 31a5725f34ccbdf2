# L29: a save replaced a working result with one whose rules could not be read

Found by the independent test of the query API (`saved_rules_view_is_unreadable`), as a regression of [O7](o7-include-answer-save.md).

**How it showed.** `rules --include` with four items and `--save report --replace` printed "saved", exited with 3, and had destroyed the earlier `report`.
A second save of one result, with a rules view that the live result answered, got `RESULT_EXPIRED` for that view.

**Cause.** O7 fell back to no subsets for every view, also one of rules. A save also copied the archive of any earlier save of its source, with that save's subsets.

**Fix.** A view of rules whose subsets are refused fails the save, before anything is replaced. A live result with `include` is never copied from an
earlier save, so it does not inherit intervals from an outage either. Comparing the earlier archive's subsets with the new view was rejected as a further special case.

**Other places.** A copy of a saved result, and a changed view, check the stored subsets too. A changed view that lacks some counts them from the
source, if that is still retained. A saved result that is deleted during its copy now fails instead of being encoded again.

**Cost.** A second save of a result with `include` counts its subsets and stores its rows again.

**Tests.** `ResultLabelsTest.saveWithUnreadableRulesKeepsTheEarlierResult` and `secondSaveCountsTheSubsetsOfItsOwnView`.
