# O13 and O20: a new view, a comparison without baskets, and Excel text

The independent test of 0.3.0 saw each once.

**Saving again with a new `view` got 400.** The documents say that this changes only the view, but the endpoint asked for `replace`, and
`SavedResultsTest.keepsAValidViewAndChangesItUnderTheSameId` asserted that. It now asserts the 400 for another result instead. The new view is checked against the saved rows, so it also
works after the source has expired. Only the author or an administrator may change it, as before. Test: `ResultLabelsTest.savingAgainChangesOnlyTheView`.

**A comparison got 400 if its site died before it reported a batch.** The scope had no known baskets, and the message blamed the request. With a lagging site in
the scope, the error is now `SITE_UNREACHABLE`. Test: `ResultLabelsTest.comparisonNamesASiteThatNeverReportedABasket`.

**`excel` left ISO times, `#N/A` and full-width digits unescaped.** The pattern now has times and error values, takes the digits of any script, and is
matched after NFKC. Full-width formula signs are escaped too. No spreadsheet was run. Test: `OutputFormatTest.excelHasPlainNamesThatStayText`.

None has a cost.
