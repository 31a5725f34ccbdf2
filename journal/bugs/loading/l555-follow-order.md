# L555 to L559, W560, C561, O562: `ingest --follow` kept neither order nor completeness

**Found by** the independent test of loading (L555, L556, W560, C561), the test of open leads (L557, O562), and the inventory of the project's documents (L558). L559 was found while fixing L557.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| L555 | A correction arrived 2 s before its export, which then undid it | Only files of the minimum age were sorted | A file waits for an older one, for at most another minimum age. Beyond that, the [history of receipts](../../decisions/following-a-directory.md#order) keeps the newer version. |
| L556 | An export waited for the day rule of one site, and undid a correction at another | Its other sites were unknown, so nothing held their files back | That history |
| L557 | A partly loaded file was refused, moved back, and undid a correction | Its loaded sites were forgotten | They are kept, and so is that history |
| L558 | A producer paused with its file open: 100 of 300 receipts counted, in silence | Nothing looked at a moved file | It is [watched](../../decisions/following-a-directory.md#files-that-grow) for a day, and loaded again |
| L559 | A refused export that the operator had repaired counted as newer than its corrections | The edit changes its time | It keeps its first order time |
| W560 | After a kill, a truncated copy was loaded under another name | The first move copied across file systems, and the partial copy was taken for a new version | That move is always a rename. A partial copy that 0.5.0 has left is deleted. |
| C561 | A refused file with a name of 250 bytes stopped the command at every start | Its message's name was too long, and every start repeated the move | Such names are shortened, and a failed move is retried while other files load |
| O562 | `expire --source NAME.FILE` missed a file with a space in its name | Only the feed knew that such names are hashed | The site tries both spellings, so all clients do |

**Cost.** With `--replace`, 8 bytes a receipt for a week, and two more syncs for each file; each move writes its progress three times instead of once. A `stat` of each of the last day's files in every minimum age.

**Limits.** A producer that pauses for over a day is not noticed, nor with a minimum age of 0 and a done directory on another file system. These fixes caused [L570 to L572](l570-follow-guesses.md).

**Tests.** `FeedOrderTest`, `FeedFilesTest`, `DirectoryFeedTest`, and the seeded `FollowModelTest`. A subdirectory on another file system needs a mount, so only the tester's script has run that case.
