# Arrow streams without Arrow's vector library

## Problem

`format=arrow` needs a writer in the coordinator and in `mine`. Programs embed the Java client, so whatever it reads must need no JVM option.

## Options

| Option | Outcome |
|---|---|
| `arrow-vector` with `arrow-memory-unsafe` and `arrow-compression` | A prototype wrote a stream that pyarrow read. It needs `--add-opens=java.base/java.nio` and `Unsafe`, brings Jackson 2, and allocates outside our memory accounts. Not used. |
| The generated FlatBuffers classes of `arrow-format`, and `zstd-jni` | Chosen. Both were dependencies already. The framing is 250 lines for seven types without nulls. Each message is a byte array, so batches can be encoded concurrently and shared. |

pyarrow is the independent reader: `test_results.py` validates each stream, and compares its schema, rows and metadata with the Parquet download.

## `to_arrow()` in Python

`fetch_rules` returns a `DataFrame`, and existing programs depend on that.

| Option | Outcome |
|---|---|
| A subclass | `assert_frame_equal(frame.head(), frame2)` fails on the types, and a pickle needs this package. |
| A pandas accessor | It would appear on every frame of the program. |
| Converting the frame back | A frozenset of names has lost its alignment with the items. |
| An attribute of the plain frame, which returns the downloaded table | Chosen. Derived frames lack it, so it never returns rows that a filter has removed. |

`Answer.to_arrow` skips the frozensets, which are most of a frame's cost.

## Reading the URL of a saved result

pandas reads `parquet` and `csv` from it, and polars `arrow` and `csv`. `polars.read_parquet` fails, because it needs `Content-Length` and byte ranges, and
a download is encoded for each request. DuckDB takes the table of `to_arrow()`. Its reading of a URL is untested: it refused the unsigned `httpfs` extension that was at hand.
