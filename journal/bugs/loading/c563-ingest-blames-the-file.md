# C563 to C565, O566 to O568, S569: `ingest` blamed the file for every error

**Found by** the independent tests of loading (C563, S569), of libraries (C564, C565, O566, O567) and of open leads (O568).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| C563 | With a heap of 400 MB, a file of 200 MB crashed or hung the feed at every start | 16 bodies of 8 MiB, each copied by the JDK, and retries without any bound | One request and one retry for each 64 MiB of heap, and the body is streamed |
| C564 | `cp` over a Parquet file during its load killed the JVM with `SIGBUS` | The library mapped the file | `ParquetSource` reads at offsets |
| C565 | A Parquet list column exhausted the heap, and the file was called invalid | Hardwood 1.0.1 sized its batches for one value a row | Hardwood 1.1.0. An `OutOfMemoryError` in its threads is no format error. |
| O566, O568 | A full temporary directory, or `EIO`, moved valid files to the rejected directory | Every `IOException` became `INVALID_ARGUMENT` | `StorageFailures` converts them at the stream that fails, so only a decoder's remain. After any other failure, the file waits with a backoff, and the feed goes on. |
| O567 | A file whose name is not UTF-8 was rejected and renamed | Its path went through a `String` | `FileName` keeps the bytes, also for its source |
| S569 | The feed logged two whole receipts | The refusal of a repeated receipt quoted them | It names the id. Parsers may quote a line too, so their refusals go only to the message file. |

**Cost.** Parquet pages are copied into the heap. A file that cannot be opened for lack of permission now gives exit status 1 instead of 2.

**Tests.** `StorageFailuresTest`, `SiteRequestsTest`, `FeedFilesTest`, `DirectoryFeedTest.refusalInTheLogHasNoBasket`.
