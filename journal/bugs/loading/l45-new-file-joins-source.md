# L45: a new file joined an unrelated source

**Found by** the independent test of the fix of [W67](w67-small-source-of-directory.md), which caused it.

**How it showed.** A directory had files of 150 baskets and of one. The first was listed with a new file that started with that one basket. 99 of its 100 baskets were stored, under the directory's source, whose expiry removed them.

**Cause.** `CommandIngester.assignBatches` required 100 baskets of the whole source, but no evidence from each input.

**Fix.** `SourceResolver.findLeadingBatches` gives an input no batch unless 20 baskets match, 8 of them different.

**Cost.** Listed files that share a source are refused if a smaller one has been appended to. Below 8 different baskets, that is [W54](w54-interleaved-small-files.md).

**Test.** `PartialOverlapTest.newFileThatStartsWithATinyBatchKeepsItsOwnSource`.
