# A failed write truncated a linked output, and statuses were wrong

**Found by** the independent test of 0.3.0.

| It showed as | Cause | Fix |
|---|---|---|
| The file behind a linked `--output` was truncated | A link was written in place, like a device | The link is followed, and its target is replaced by a rename. `/dev/stdout` leads through `/proc`, and is still written in place |
| A full disk gave status 2 | Every `IOException` was bad usage | Only a path that cannot be opened is |
| A file cut in its gzip or bzip2 trailer gave a stack trace | After one thread's read had failed, the next thread read again, and the decompressor threw an unchecked exception | `FimiParser` reads no more after a failure |
| `-o out.csv.gz` wrote a text table | An unknown extension means a table | Refused, unless `--format` is given, which writes that format without compression |

The rename also came before the close, whose error would have followed the replacement, and it reset the permissions of a private file. Both are corrected.

**Tests.** `OutputOptionsTest`; `FimiParserTest.readsNoMoreAfterFailure`.
