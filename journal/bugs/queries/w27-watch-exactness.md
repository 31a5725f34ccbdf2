# W27: `watch` hid that a set was inexact

Found by the independent test of the clients. Its script is lost, so three causes were found by reading the code.

| Place | Cause | Fix |
|---|---|---|
| `ItemsetWatch` | It dropped an empty `change` unless `unreachableSites` differed. A set can turn from exact to converged beside the same absent site. | It passes on each change of exactness or of the unlisted bound |
| `WatchEndpoint` | No line followed when `unlistedUpperBound` reached `minCount`, so a client took an incomplete set for complete | It sends an empty `change` |
| `WatchCommand` | The text form never showed that bound | The header says that itemsets may be missing |

**Cost.** While a set is incomplete, each change of its bound is one more line.

**Tests.** `BordermineClientTest.watchReportsEachChangeOfExactness`, `ConvergedAnswerTest.watchReportsThatItsSetHasBecomeIncomplete`, `WatchCommandTest`.
