# S22: the lookup of overlaps revealed baskets

**Found by** the independent test of the [lookup of overlaps](../../decisions/overlap-lookup.md). No release has it.

**How it showed.** A client with the site's ingestion role that knew 8 consecutive baskets read the next 20, from 435 candidates each.

**Cause.** Any 7 known baskets and one guess made a run. The rule for any order also counted how many of a set of candidates a batch had.

**Fix.** `OverlapLookup` divides a batch into fixed blocks of 3 baskets, which count only as a whole. A block counts only at its first index in the request, so a request tests one guess beside it.
With 435 candidates, the next block takes up to 435^3, or 82 million, requests. The rule for any order is removed.

| Not chosen | Why |
|---|---|
| A reply without the count | At the threshold, one guess still changes the reply. That holds for any rule that counts single baskets. |
| Larger blocks | A run of 8 would not always contain two, and one is too little evidence |

**What remains.** A client that knows a block and two baskets of the next can test guesses of the third, but gets no further. Few candidates make a block guessable. Receipts with known ids could always be tested by their own lookup.

**Cost.** A reordered part without equal ids counts twice again ([W84](../loading/w84-reordered-part.md)). Up to two baskets at each end of a run are no evidence, so common baskets need a longer one.
A refusal names that smaller count: two tests of `IngestCommandTest` expect 18 instead of 20, and 9 instead of 10. An aligned run of 6 or 7 is now refused too.

**Tests.** `OverlapLookupTest.replyDoesNotConfirmBasketsBesideKnownBlocks`, `requestTestsOneGuessBesideAKnownBlock` and `replyDoesNotCountTheStoredBasketsAmongCandidates`.
Expected to fail: `replyDoesNotConfirmTheLastBasketOfABlock`.

## What release 0.3.0 confirms

These requests went to a deployment of 0.3.0, with only the site's ingestion token. Each basket was one of 435 candidates.

| The client knows | Request | Result |
|---|---|---|
| A receipt's id and date | An insert of the guess | Confirmed: `skippedCount` 1, against 409 |
| All other baskets of the batch: 5 of 6, or 0 of 1 | A repeat of the batch with the guess | Confirmed: 200, against 409 |
| The same | One listing, whose `contentHash` it compares offline | The basket is found among all candidates |
| 5 of 300 baskets without ids | Either of those | Not confirmed |

So the token could already confirm guesses, but the lookup does widen that: for baskets without ids, five adjacent ones suffice, instead of the rest of the batch.

## No rule closes the remainder

Let P be n consecutive baskets of a larger stored batch, and Q be n new baskets. A load of P must be refused or skipped, or it counts twice. A load of Q must be inserted.
Replace the baskets of Q by those of P, one at a time. The outcomes at the two ends differ, so one replacement, the kth, changes the outcome.
A client that knows the first k - 1 baskets thus tells the right kth from a wrong one.

This uses only the outcome of a load, which the loader must learn. It therefore also holds for keyed hashes, a reply without counts, or a comparison within the insert.
With a randomized rule, one step changes the probability by about 1/n or more, which repeats reveal. A rule can only raise k, and parts below k baskets then count twice.

A limit on requests would slow the guesses, and also the loads of many files. Another token for the lookup would be needed by every loader. Neither is built.
