# W15: an unpaired surrogate counted as a question mark

Found by the independent test of 0.3.0 (`unpaired_surrogate_counts_as_question_mark`, `lone_surrogate_blocks_queries`). Such an item had the
counts of `?`, and in `include` or a catalog it blocked queries.

**Cause.** JSON can escape half a pair, and UTF-8 encodes it as `?`, so the sites received another item than the coordinator had.

**Fix.** `RequestParameters` refuses it in every value, and in the names of levels. URLs were already decoded strictly, and ingestion and the file
readers already refuse it. A catalog that an earlier release stored must still open, so its surrogates are spelled as escapes when it is read.
U+FFFD was rejected for that: two codes could become equal, which a catalog refuses.

**Cost.** One more scan of each string.

**Tests.** `UnpairedSurrogateTest`, `ResultLabelsTest.storedCatalogItemsCanBeEncoded`.
