# The count codec

## Problem

Count vectors are nearly all cross-site bytes. A refresh at 0.05% should take at most 8 KB from an average site, and an
expansion reply at 0.005% (1.9 MB) occupies a 2 Mbit/s link for 7.6 s of a cold query. The coordinator decodes 600 such
replies, so a core must decode close to 100 million numbers a second. An entry is two numbers: a key gap and a value.

The first codec split each number into a symbol (magnitude and three leading bits) and raw bits, and gave the symbols to
Zstandard.

## Data

Vectors were dumped at the coordinator during `replay --sites 4 --baskets 30000000`, with plans of 49,887 and 1,507,965
itemsets. Each column is one vector; the refreshes are among the largest of the run. Entropies are those of the vector's
own histograms, with raw bits and without the cost of the histograms.

| Bytes | Refresh 0.05% | Refresh 0.005% | Expansion 0.005%: counts | Its excesses | 27 excess changes |
|---|---|---|---|---|---|
| Entries | 26,660 | 205,088 | 1,142,120 | 388,263 | 27 |
| Varints | 53,351 | 411,369 | 3,416,450 | 1,118,175 | 156 |
| Zstandard on symbols | 12,742 | 123,671 | 1,367,554 | 538,690 | 152 |
| Common shift, tANS order 0 | 12,103 | 125,491 | 1,500,268 | 418,834 | 108 |
| **Common shift, tANS order 1** | **11,271** | **116,847** | **1,291,236** | **401,294** | **108** |
| Also whether the last two symbols are equal | 11,266 | 115,050 | 1,282,352 | 389,176 | 108 |
| Entropy of the dense vector, order 0 | 13,570 | 147,021 | 1,552,724 | | |
| Entropy of gaps and values, order 1 | 10,731 | 115,822 | 1,282,548 | 383,296 | |
| The same in depth-first order of the plan | 10,773 | 113,063 | 1,419,256 | | |
| Entropy given the parent, the joined sibling and the previous value | 8,879 | 86,427 | 1,221,101 | | |

Million numbers a second, best of repeated runs on one core of a shared machine with a load of twice its cores. Runs of
nearly the same code differed by a quarter.

| Decode (encode) | Refresh 0.05% | Refresh 0.005% | Counts | Excesses | 27 changes |
|---|---|---|---|---|---|
| Zstandard | 231 (164) | 169 (95) | 195 (112) | 108 (72) | 5 (4) |
| Order 0 | 149 (75) | 138 (73) | 141 (65) | 93 (55) | 16 (10) |
| Order 1, up to 1,024 states | 110 (63) | 118 (66) | 105 (70) | 78 (48) | 15 (9) |
| **Order 1, up to 2,048 states** | 81 (56) | 90 (66) | 92 (65) | 61 (50) | 13 (8) |
| With the equality bit | 67 (42) | 74 (50) | 78 (53) | 54 (43) | 14 (8) |

## Decision

Order 1 with the common shift. The expansion reply shrinks by 11%, which is 0.85 s on the slowest link, and refreshes by 6
to 12%. The coder is within 1 to 5% of its model's entropy.

- **The shift** is most of the gain in expansions: 152 of 214 KB. Excesses are multiples of a power of two, and their
  zero bits had been stored raw.
- **The context** gains 7 to 14% on counts over order 0. Below 4,096 symbols its histograms cost more than that (1,489
  against 1,217 bytes), so short streams have one table.
- **The price** is half the decoding speed: 37 instead of 19 ms for that expansion reply. Extrapolated to 600 sites that is
  11 more core-seconds, spread over the replies' arrival and over any aggregators. If a flat coordinator on fast links turns
  out to be bound by decoding, Zstandard with the shift keeps 70% of the gain.

## A refresh at 0.05% from an average site

`BorderBenchmark --floor F --days 1 --speculated`: one site with 7.5M baskets, an insert and an expiry, mean of 144.

| Floor | Plan | Zstandard | Order 1 |
|---|---|---|---|
| 0.035% (the engine's) | 31,370 | 7,814 | 7,233 |
| 0.04% | 28,479 | | 6,698 |

On real processes with four sites of 7.5M baskets on average, the engine's plan had 48,185 itemsets. A batch took 7,685 bytes
with its probe, as the mean of 356. The sites' own means were 2,819, 5,342, 8,852, 13,233. Bytes grow more slowly than a
site's size: the site nearest to the mean size (7.1M baskets) sent 8,852.

With the margin of small tiers narrowed from 30% to 20% and a stratified prediction, the plan for 0.05% has 33,700 itemsets
at 96 sites. The cost is that thresholds between 0.034% and 0.039% use the large tier.

## Plans and the second pass over expansions

One site of 7.4M baskets and a predicted plan of 1,307,064 itemsets.

| Bytes | Before | After | Change |
|---|---|---|---|
| Plan | 858,133 | 541,546 | A child names the rank of the sibling that it joins, not its item |
| Plan | 541,546 | 461,391 | Row gaps and first columns have their own streams |
| Excesses | 549,079 | 493,845 | The same |
| Counts | 1,212,845 | | Nothing helped enough, see below |

Predicting a count from its parent, sibling and grandparent (`P * S / G`) would give 1,066,154 bytes, the difference to the
smaller subset 1,176,143, and the difference to the previous count 1,226,026. Most of a count's bits are Poisson noise.

Summing 600 such replies took 6.4 s on six loaded cores, which is on the cold query's path once the scans are fast. The
coder's table lookups formed one dependency chain, so long streams are now cut into four lanes. Decoding the counts went from
23 to 15-17 ms, the excesses from 17 to 10-11 ms, and the sum of 600 to 5.4 s. I had expected three times the speed; the rest is
allocation, about 60 MB a reply. A loop over eight lanes was no faster than the unrolled four, within a noise of 25%.

## Wrong guesses and what was not built

- Zero-order entropy was taken for the lower limit. Zstandard was already below it, because neighbouring itemsets come from
  one bundle and have equal counts. A better zero-order coder made the expansion counts 10% larger.
- Depth-first order was expected to give the parent's context for free. It gains 2% at best and loses 10% on expansions.
- Contexts from the plan would take another fifth off refreshes and 5% off expansions. Aggregators would need every plan
  and every expansion step, and decoding would visit all 1.5 million itemsets instead of the 205,000 that changed.

## The leader turned out to be bound by decoding

In the real day at 600 sites, decoding and adding replies took 1.65 of the leader's 4.5 sampled cores, and the machine was saturated. The
decoder allocated 18 bytes for each entry, 0.8 GB a second, and a fifth of its time built tables of 2,048 states for each of about 40 contexts.

The data is one site of 7.5M baskets with plans of 31,000, 0.9M and 3.7M itemsets: the mean of 24 refreshes, and one expansion. Times are
the best thread CPU time of repeated runs, in ns for each entry. The machine was shared, and the same code varied by a factor of 1.6.

| Change | Refresh, 0.005% | Refresh, deep | Deep expansion | Bytes of the deep refresh |
|---|---|---|---|---|
| Before | 32 | 27 | 19 | 53,998 |
| One stream for codes and raw bits, read in parts of 512 entries; fewer states and contexts below 2^19 symbols | 8.7 to 12.5 | 8.9 to 10.6 | 9.4 to 14.6 | 53,638 |
| Runs of the value 1, which 95% of a refresh's entries have | 7.0 | 6.9 | 11.4 | 53,264 |

Nothing is stored between the bit stream and the sums any more. The smaller models cost 3% on the expansion of the smallest plan, and nothing
elsewhere: with a context for each magnitude, the refreshes' entropy is within 0.5% of that with one for each symbol.

Adding then cost more than decoding. A deep refresh touches 0.54 cache lines of `long` totals for each entry, and 0.28 of `short` ones.

| Decoding and adding a deep refresh, three alternating runs, medians | ns for each entry |
|---|---|
| Before | 37, 40, 43 |
| In parts | 22, 24, 31 |
| With runs | 25, 27, 30 |
| Changes in a `short` beside each total | 19, 20, 21 |

The runs' gain in decoding does not show in that table, whose noise is larger. A loop that only loads the lines of a part before it is added lowered
the ratio of the whole to decoding alone from 2.1-2.3 to 1.75-1.95, in four pairs of runs. The shorts have a price: subtracting a forecast
takes 1.2 instead of 0.7 ns for each itemset, once a day.

| Tried or considered | Outcome |
|---|---|
| Two streams in one loop, with their states in local variables | No faster. I expected the chain of table lookups to be the limit, at 3 ns an entry; it is the instruction count. |
| One symbol for gap and value together | The same bytes for refreshes, and 13% more for expansions, so it would be a second format. The runs gain the same. |
| A byte instead of a short | 0.20 lines an entry, but expansions would overflow at an unpredictable branch |
| Applying 32 replies stripe by stripe | 4 times fewer misses on paper, but their tables exceed the second-level cache, and a snapshot would wait for them |

## Bytes and Zstandard, after all

The leader still spent 0.9 of its 4 cores on decoding and adding, a third of that on key gaps. The data are one commit of each of 150 sites, for plans of 39,000, 1.5M and 9.1M
itemsets: 31M entries, which is one second of the real day. Times are thread CPU time on a machine with a load above its cores.

| Keys of the deep plan's 20.6M entries | Bytes | Decoding the stream, ns an entry |
|---|---|---|
| Order-1 tANS | 10,540,489 | About 7 |
| **A byte for each gap, where 255 continues; Zstandard level 1** | **10,058,825** | **1.2** |
| The same at level 6 | 9,697,676 | 1.5, and 2.6 times the encoding |
| Gaps from 192 on continue in a second stream | 9,691,392 | 1.0, and a branch for each long gap |

I had expected to pay a tenth more bytes for the speed. The subsets of one basket repeat patterns of gaps, which Zstandard finds and an order-1 model does not. The first codec
had hidden them, because it split each gap into a symbol and raw bits. The small plan's keys take 15% more this way, so plans below 131,072 itemsets keep tANS.

| Three alternating runs, ms | Before | After |
|---|---|---|
| Decoding those 450 replies | 245, 273, 316 | 171, 178, 133 |
| Decoding and adding them | 562, 461, 530 | 384, 380, 375 |
| A deep forecast at its expiry, 1M baskets | 19.9, 16.7, 23.1 | 2.9, 2.8, 3.1 |
| 7.5M baskets | 21.0, 23.2, 25.4 | 5.7, 6.0, 5.8 |
| 23.6M baskets | 17.6, 16.5, 20.1 | 16.0, 16.7, 18.7 |
| Encoding a day's 6.0M counts | 226, 200, 237 | 142, 146, 134 |

**Adding is now bound by memory,** at about 17 ns for each of a deep reply's 38,000 cache lines. Without the prefetch, or with a byte instead of a short for each change, the median moved by 10% or less.

**Forecasts** have four bits for each itemset, and are compressed only if that leaves a fifth. The three above take 4.5, 4.7 and 5.3 MB instead of 1.2, 2.8 and 4.2. The largest site gained nothing, because
750,000 of its counts exceed 15. The compiler did not vectorize a loop from bytes to shorts, nor would it one with two offsets, so blocks of shorts pass through a scratch array.
The limit of 0.5 ms omitted the outliers and the read of 4.5 MB from memory.

**Values and excesses** of long vectors can have their symbols coded by Zstandard (`Goal.SPEED`). Coordinators and refreshes on fast links use that. One run, with the medians of 7 and 11 repeats:

| Vector | Bytes | Encoding, ms | Decoding, ms |
|---|---|---|---|
| A site's 8.0M counts | 7,352,636 to 7,704,245 | 153 to 83 | 83 to 78; the best of 50 were 47 and 29 |
| Its 2.7M excesses | 2,114,709 to 2,416,734 | 104 to 84 | 69 to 41 |
| The 350,000 excess changes of its expiry | 381,891 to 437,758 | 16 to 11 | 8.6 to 6.8 |
| The largest site's forecast outliers | 808,328 to 848,530 | 13 to 9 | 8.2 to 6.0 |

The encodings of release 0.4.0 are still read, so its reply log opens.

## Unit increments, and batches

In the real day at 80d7520b the counts still took 0.44 of the leader's cores: 0.21 for adding, which was cache misses, and 0.08 for the values. The limit is one
Zstandard frame at 1.2 ns a byte and one increment in the second-level cache, about 2.5 ns an entry.

**The multiplied sites had never sent the encoding for speed.** The multiplier cleared `accepts_join_coding` before it asked a real site, so every clone sent tANS values, at 7 instead of 3 ns for a bulk load.
Multiplied runs before this change thus overstate decoding, and a comparison across it overstates the gain. It showed when a hot loop turned out to be the wrong decoder.

The data are the replies of 19 sites in a multiplied day. Each cell has the bytes against the earlier encoding, and the decoding time in ns an entry, from one run.

| Vector | Entries | Repeated gaps: a gap of 0 adds 1 again | A stream of gaps and one of values | A byte for each itemset |
|---|---|---|---|---|
| Deep commit | 139,000 | **+0%; 2.0** | +16%; 2.9 | +78%; 19.9 |
| Commit at 0.005% | 93,000 | **+1%; 2.4** | +13%; 2.9 | +61%; 10.3 |
| Commit at 0.05% | 12,000 | +26%; 7.0 | +21%; 3.5 | +31%; 4.1 |
| Deep file load | 6.4M | +41%; 5.1 | +8%; 2.2 | **+1%; 1.4** |

The two bold forms are `UnitIncrements` and `DenseBytes`; values that they cannot hold follow as an ordinary vector. Small plans keep tANS, although they are now a third of the decoding.

Increments need no tables, so the sums keep them until they have half a byte for each itemset, or until a read, and then add all of them stripe by stripe. The batches rejected above failed on their tables.

| Decoding and adding, ms of thread CPU time, three runs each | Before | After |
|---|---|---|
| Deep commit, alternating | 1.74, 1.20, 1.28 | 0.54, 0.72, 0.54 |
| Commit at 0.005%, alternating | 0.54, 0.45, 0.52 | 0.22, 0.30, 0.25 |
| Deep file load | 31, 33, 38 | 8.7, 12.5, 9.9 |
| Deep forecast at its expiry, alternating | 6.1, 3.4, 6.3 | **6.1, 9.6, 6.6** |

**Forecasts are now compressed** if that leaves three quarters. A deep one takes 3.0 instead of 4.9 MB on the link, in the log and to each follower, for about 3 ms more at the expiry.

| Tried | Outcome |
|---|---|
| Adding the bytes to the shorts in a plain loop | 24 to 28 ms for 9M, and 4 to 5 without the compiler's vectorization. A table lookup in the loop still took 12 to 36 ms with decoding, so the cause is not known. Four lanes in a `long` are steady. |
| Zstandard for sequences from 512 symbols on | A commit at 0.05% decodes in 100 instead of 126 µs, with 20% more bytes |
| Two byte planes for merged vectors | 3 to 9% more bytes on a disk that is over its target |
