# W126: a basket column silently lost its role as the date or site

**Found by** the independent test of the clients.

**How it showed.** With `--basket-column Date,Receipt`, 300 receipts of three dates got the day of arrival. `--basket-column Store,Receipt --site c` stored two sites' receipts at c.
Python did the same. 0.3.0 has it.

**Cause.** A role that no option states skips every column that another option names. That column is not unused either, so no check saw it.

**Fix.** `UnassignedKeyCheck` and Python's `keys.py` refuse a basket column with a date or site that the baskets would not get, and name the option.
`mine`, a `--date` that equals the column, a single store number and `Time,Receipt` need no option.

**Rejected.** Assigning the role by name would move the reloads of existing jobs to other dates and sites, where they count again.
Refusing by name alone would refuse a `Timestamp` with only times of day. The rule for unused columns, a date in the first row, would take an id such as `1-1-99` for one.

**Cost.** Such jobs stop until they get an option. A basket column without a usual basket name is examined whenever its value changes; not timed.

**Limits.** A column with a usual basket name, such as `Receipt`, is never taken for dates, nor is one with an unknown name and numbers such as `20250601`.
A site is only recognized by the name of its column.

**Tests.** `UnassignedKeyTest.basketColumnDoesNotHideDateOrSite` and `test_basket_column_does_not_hide_date_or_site`; their refusals failed before the fix.
