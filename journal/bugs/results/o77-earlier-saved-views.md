# O77: two kinds of views that 0.3.0 saved did not open

**Found by** the independent test of the clients, in the fixes of W38 and W15.

| How it showed | Cause | Fix |
|---|---|---|
| After `catalog --item-formatting keep`, a view of a category with direction marks got status 2 | The option applied only to codes | It applies to every cell. Without it, such a category or level value is refused, like a code. |
| A view with an unpaired surrogate in `exclude` got status 2 | The clients sent the stored value, which the API now refuses | `SavedView.describeView` escapes it, as a stored catalog's are |

**Cost.** A catalog with such categories needs `--item-formatting`. The stored view is unchanged.

**Tests.** `BasketReaderTest.categoryWithDirectionMarksNeedsAnOption`, `test_category_with_direction_marks_needs_a_parameter` and
`SavedResultsTest.downloadAcceptsAnEarlierViewWithAnUnpairedSurrogate`.
