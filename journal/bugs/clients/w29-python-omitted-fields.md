# Python dropped the fields that say what an answer lacks

**Found by** the independent tests of 0.3.0.

**How it showed.** With a site down, a comparison whose base included it had no `unreachable_sites`, and its only `unlisted_upper_bound` read as a
complete listing. `Answer` lacked `basketCountBounds`, and `Change` lacked the lagging sites and the bound.

**Cause.** Each record copied a chosen part of the API's `AnswerFields`.

**Fix.** `Answer`, `ComparisonBase` and `Change` all have the lagging and unreachable sites, the unlisted bound and the bounds of the basket count. A
comparison's own lists cover both scopes, so that a program which checks only those sees the site. `has_intervals` is new. A watch also yields a change when
its set ceases to be complete.

**Tests.** In `test_retries.py`: `test_comparison_reports_what_its_base_lacks`, `test_change_reports_lagging_sites_and_incomplete_set`,
`test_answer_has_basket_count_bounds`.
