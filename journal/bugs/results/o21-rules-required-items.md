# O21: `rules` refused required items

Found by the independent test of the clients. Its script is lost, so the case was rebuilt: a basket of 17 items, and four items in `--antecedent` and `--consequent`.

**Cause.** The command turns those items into `include`, to search less. Each doubles the subsets that the sites must count, so the rules got
`RESULT_TOO_LARGE`, although the unrestricted query has them.

**Fix.** After that refusal the command queries without `include`, and passes it as a filter of the download. Never restricting was rejected: dense data is answered
only with the restriction. With `--save` nothing is repeated, because the saved rows would differ.

**Cost.** A second query in that case.

**Test.** `CommandArgumentsTest.rulesTakeSeveralRequiredItems`.
