# O7: an answer with `include` could not be saved

Found by the independent test of 0.3.0 (`include_answer_cannot_be_saved`): `RESULT_TOO_LARGE` with 4 included items, and `RESULT_EXPIRED` after a retirement.

**Cause.** A save counts the subsets that rules need, and failed with that count, although the rows were there.

**Fix.** After one of these two refusals the save counts only the subsets of its view, or else none. Rules that lack a subset are then refused, as
those of the live result were. The existing fallback for a missing subset, from 0 to all baskets, was rejected for exact results: such rules are sound but
useless. Storing the cut for later counts was rejected because a saved result must not depend on the sites.

**Cost.** Such a result has no rules outside its view.

**Test.** `ResultLabelsTest.answerWhoseSubsetsAreRefusedCanBeSaved`.
