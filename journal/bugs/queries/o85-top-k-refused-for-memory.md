# O85: a small `topK` was refused for memory that it did not need

Found by the independent test of the operator's tools (`small_top_k_is_refused_after_flash_sale`); a regression since 0.3.0. Beside a large
watch, `topK: 4` got `OVERLOADED`, while `minCount: 5000` returned the same four itemsets.

Cause: the search starts at a threshold for up to 2,000 rows, which reached a flash sale. It raised the threshold after `RESULT_TOO_LARGE`, but not
after the refusal of a step for memory.

Fix: that refusal is a `CountMemoryException`, which the search treats as a threshold that is too low. If K itemsets need that threshold, the
error stays `OVERLOADED`. Retrying after every `OVERLOADED` was rejected, because it would repeat the waits of the admission limits.

Cost: each refused threshold takes up to 6 s, so a search with several of them can end with `TIMEOUT` instead of `OVERLOADED`.

Test: `TopKSearchTest`.
