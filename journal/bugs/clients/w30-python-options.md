# Python turned wrong options into other queries

**Found by** the independent test of 0.3.0.

**How it showed.** `search=["milk"]` searched for the text `['milk']`, and gave an exact, empty answer. `include=""` or a NaN dropped the filter.
`timeout_ms=60e3` worked until the first retry, which subtracted from a string.

**Cause.** `encode_options` applied `str` to whatever it did not know, and shared the rule of baskets, in which a missing value is no item.

**Fix.** A list for a single value is refused. So is an empty or missing item in a filter, in `sites`, in `count_itemsets` and in `find_substitutes`.
`timeout_ms` is an integer.

**Tests.** `test_wrong_argument_is_an_input_error`; `test_float_timeout_survives_a_retry`.
