# Finding a part of a batch

[Explicit keys](ingest-command.md) have replaced this design.

**Problem.** `ingest` knew only the sum of each batch's basket hashes. That finds whole batches, and each fix added one more way to combine them. A part of a batch, an edited copy or a small source
still counted twice: [W7](../bugs/loading/w7-upgrade-counts-again.md), [W54](../bugs/loading/w54-interleaved-small-files.md), [W55](../bugs/loading/w55-listed-files-of-one-batch.md), [W64](../bugs/loading/w64-advised-replacement.md) and
[W67](../bugs/loading/w67-small-source-of-directory.md). We had called several of these undecidable. The listing cannot decide them, but the site has the baskets.

**Chosen.** One rule after all others: a command is refused if a batch that it has not accounted for holds the baskets that it is about to send. `OverlapCheck` sends their hashes to their own site,
and `OverlapLookup` compares them with each batch. The rule never skips a basket, so its errors cannot lose data.

| Evidence | Why independent sales do not give it |
|---|---|
| A run of whole blocks of 3 in the same order, with 6 different baskets | The product of their relative frequencies and the number of pairs of positions must be at most 10^-6 |

The first version accepted any run of 8, and also 50 unique baskets in any order that were 75% of one side. Both [revealed baskets](../bugs/security/s22-overlap-lookup-reveals-baskets.md), so a
[reordered part](../bugs/loading/w84-reordered-part.md) is now found only by its ids.

A batch is compared if it has the input's date and one side has no ids, or if its date may be a day of arrival, from the day before the input's first date on. Earlier releases did not record that, so
all their batches qualify. This release sets the highest bit of the number in an undated batch's id, which keeps the form of the id.

| Not chosen | Why |
|---|---|
| Download each basket's hash, and compare in the client | A dictionary of items inverts such hashes, so baskets would leave their site |
| Store sketches with each batch | The batches of earlier releases have none |
| Any 8 different baskets in a row | By calculation, two days of 100,000 baskets from 10 equally likely ones share such a run |
| Skip the baskets of the run | Where it ends is a guess, and the stored version of an edited basket would stay |

**Measured** with the first version of `OverlapLookup` alone. Pairs are disjoint slices of one data set, of 100 to 50,000 baskets. Repeats are 1,000 random runs of a batch of 1,000 baskets, placed in 200 later ones.

| Data | Pairs that overlap falsely | Repeats found, of 8 baskets | Of 12 | Of 20 |
|---|---|---|---|---|
| Bread Basket, a café | 0 of 4,502 | 40% | 96% | 100% |
| groceries | 0 of 4,790 | 92% | 100% | 100% |
| kosarak | 0 of 10,071 | 92% | 100% | 100% |
| mushroom | 0 of 3,269 | 100% | 100% | 100% |
| retail | 0 of 8,779 | 99.6% | 100% | 100% |

**Cost.** One more endpoint. The site reads each compared batch once for every 50,000 new baskets of each input. An undated input with `--additional` is compared with every date.
With the first version, which sent 200,000 at once, loading 490,000 baskets of kosarak beside as many took 3.3 s instead of 2.0 s, and 1,000 beside 980,000 took 1.3 s instead of 1.2 s (one run each, on 32 cores at a load average of 55).
A dated nightly load needs no lookup, unless the site has undated or earlier batches from the day before on. A compared batch that is corrupt delays the load until it is repaired or expired.
Standing orders that recur in the same sequence are refused until the named option is passed.

**The limit.** Take a stored batch with the baskets `coffee`, `tea`, `coffee`, and a file without ids that has these three among new ones. They may be a copy or three more sales. Both histories give the same stored
bytes and the same command, and their right results differ, so no rule is right for both. Refusing every such match would refuse nearly every file of a café. Below the thresholds, the user's
`--additional` or date therefore decides.
