# Model tests of late requests and of `--follow`

**Problem.** The [model test of loading](loading-model-test.md) killed clients and nodes, but every request either arrived at once or never, and it did not run `--follow`. It passed on 0.5.0 beside
[L550](../bugs/loading/l550-late-requests.md) and [L555 to L558](../bugs/loading/l555-follow-order.md).

| Test | Varies | Checks |
|---|---|---|
| `LateRequestModelTest` | The seeds of the loading model, through the Java client, the command line and Python. Each command first runs behind a proxy that withholds its first write, and is then repeated. The write arrives 1 to 6 commands later. | The same model, which does not know of the late write |
| `FollowModelTest` | Files for three sites arrive, a third of them out of order, and grow through a link that follows their moves. Sites fail and return, and the command restarts or is killed between two writes. | Once the faults end, each receipt is that of its newest file, and no file is rejected |

`FollowModelTest` runs the feed in the test's JVM on a clock that it advances, because a seed has minutes of minimum ages and backoffs. Its model is only "the newest file wins", so it shares nothing with the other.
A kill is an error that the clock throws after the proxy has begun to fail; `FollowKillTest` kills the real process.

## Results

| Code | `LateRequestModelTest` | `FollowModelTest` | `LateRequestTest` | `FeedOrderTest`, `FeedFilesTest` | `StorageFailuresTest` |
|---|---|---|---|---|---|
| 0.5.0 (a05a61e1) | 10 of 15 seeds failed; the three that it reported had a wrong window | 8 of 8 seeds failed | 18 of 19 failed | 7 of 8 and 7 of 8 failed | 3 of 3 failed |
| Now | 48 seeds passed | 100 seeds passed | Passed | Passed | Passed |

`FenceTest`, `ParquetSourceTest` and `SiteRequestsTest` use new classes or parameters, and the Python cases were not run on 0.5.0.

The first runs showed a fault of the existing proxy: it took `dryRun=false` for a dry run, so it had never killed the expiry or adoption of a Java client or of the command line. The run on 0.5.0 still had that fault,
and so delayed none of those requests.
