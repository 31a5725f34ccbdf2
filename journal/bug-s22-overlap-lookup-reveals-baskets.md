# S22: the lookup of overlaps revealed baskets

**Found by** the independent test of the [lookup of overlaps](overlap-lookup.md). No release has it.

**How it showed.** A client with the site's ingestion role that knew 8 consecutive baskets read the next 20, from 435 candidates each.

**Cause.** Any 7 known baskets and one guess made a run. The rule for any order also counted how many of a set of candidates a batch had.

**Fix.** `OverlapLookup` divides a batch into fixed blocks of 3 baskets, which count only as a whole. A block counts only at its first index in the request, so a request tests one guess beside it.
With 435 candidates, the next block takes up to 435^3, or 82 million, requests. The rule for any order is removed.

| Not chosen | Why |
|---|---|
| A reply without the count | At the threshold, one guess still changes the reply. That holds for any rule that counts single baskets. |
| Larger blocks | A run of 8 would not always contain two, and one is too little evidence |

**What remains.** A client that knows a block and two baskets of the next can test guesses of the third, but gets no further. Few candidates make a block guessable. Receipts with known ids could always be tested by their own lookup.

**Cost.** A reordered part without equal ids counts twice again ([W84](bug-w84-reordered-part.md)). Up to two baskets at each end of a run are no evidence, so common baskets need a longer one.
A refusal names that smaller count: two tests of `IngestCommandTest` expect 18 instead of 20, and 9 instead of 10. An aligned run of 6 or 7 is now refused too.

**Tests.** `OverlapLookupTest.replyDoesNotConfirmBasketsBesideKnownBlocks`, `requestTestsOneGuessBesideAKnownBlock` and `replyDoesNotCountTheStoredBasketsAmongCandidates`.
