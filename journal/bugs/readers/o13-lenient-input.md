# O13: a `%u` escape, quoted numbers, and a catalog cached under a reused version

**Found by** the independent test of 0.3.0; the cache by reading. A test reproduced each.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `%u0041` in a path got 500, on sites as an HTML page | Jetty accepts the escape. Javalin and `DirectRouter` then decode the path with `URLDecoder`, which throws. | 400 before either router. Query strings were already right. | `HttpServerTest.rejectsPathThatIsNotUtf8` |
| `"windowDays": "9"` was accepted | Jackson converts strings to numbers and booleans by default | `StrictJson` does not, for any setting | `ClusterInitTest.namesInvalidSetting` |
| A coordinator kept serving a catalog after another one had got the same version | The cache compared only versions, and a group that has lost changes counts again from an old one | It also compares the document's random id. A catalog that is absent after a reported loss is dropped. | `CatalogCacheTest` |

The cache keeps its catalog when the document is absent without a loss, because the store is empty while a failed Raft server restarts. The version after a restore is in [L19](../results/l19-failed-replace.md).

**Cost.** A `cluster.json` with a quoted number or boolean no longer starts; the error names the setting.
