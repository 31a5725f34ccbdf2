# S24: an analyst's answer inherited the rows of a withheld one

**Found by** the independent test of the core, with two scripts. 0.3.0 has it too.

**How it showed.** While a site was off, `topK` with a date range listed the itemsets of a single basket for an analyst. So did a support whose count rose from 1 to 11 when a site returned.

**Cause.** An answer with a threshold below 5 is not masked, and is withheld from analysts. The next answer at that cut keeps its rows, so that bounds only narrow, and had a permitted threshold.

**Fix.** The engine masks every answer of an analyst's query. An administrator's later answer still inherits the rows, and is marked: analysts can read it neither by its id nor once it is saved.

**Not chosen.** Ending the inheritance for all tokens is a smaller change, but an administrator's bounds would then widen at one cut.

**Cost.** Analysts cannot read that later answer of an administrator. Results that earlier releases saved have no mark.

**Test.** `DisclosureTest.rowsOfALowerThresholdDoNotReachAnalystsThroughALaterAnswer`.
