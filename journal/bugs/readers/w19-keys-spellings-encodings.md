# Merged receipts, an accented item, UTF-16 and tiny compressed files

**Found by** the developers (input-detection.md, input-grammar.md) and the independent test of 0.3.0. All four reproduced.

## A key column with an unknown name

The check compared adjacent rows, and remembered about 65,000 baskets. It missed shuffled rows, and ids that first repeat after those.

The hashes of unused values now travel through the external sort with their baskets, and `BasketValueStatistics` sees every basket in the order of the
ids. Two rules need no row order:

| Evidence | Why an attribute lacks it |
|---|---|
| Each value has consecutive ids: 20 values continue from the previous id for each that starts | A promotion flag or a unit count is absent from many baskets |
| Ten times more scattered rows agree with their basket than differ, and no value dominates | An attribute agrees only by chance |

**Wrong guess.** Unlimited memory alone did not find a late repeat. A column that changes once in 200,000 rows agrees with every item, and was excused as
an attribute of the item. It is now excused only if it agrees with the items where it changes.

**Not chosen.** Refusing every column that varies among scattered rows: it refuses any shuffled file with prices. Shuffled complete_journey and
bread_basket are still read.

**What no byte tells.** With fewer than five shared ids in a shuffled file, `Ort` with `a` and `b` is the same table as `Promo` with `y` and `n`;
receipt-cases.txt has one that must be read. The same holds for a few shared ids if one store has nearly all rows, and those are shuffled.

## `count` gave 0 for an accented item

`ingest` composes accents, but arguments were sent as typed. Normalizing every argument would break the other direction: HTTP stores items as they
are, and a program that passes such an item back would get 0. So `ItemSpellings` and `spellings.py` first count a spelling that normalization would
change, and keep it if the cluster has it. This covers `count`, `substitutes`, `--include`, `--exclude`, `--antecedent` and `--consequent`. `mine`
always normalizes. It costs one more request for each such item. The Java client and the HTTP API stay opaque.

## UTF-16

ASCII in UTF-16 is valid UTF-8. A `text/plain` body with a NUL byte gets 400. So does a file's item, which `--input-format fimi` had let through.

## A file cut within its signature

`Signatures.checkNotTruncated` refuses a proper prefix of the signature that the extension names, including an empty `.gz`, and under any name a prefix
that is no plausible text. `B` on standard input equals a file with one item.

**Tests.** "Tills" in receipt-cases.txt; in `InputOptionsTest`: `findsBasketIdThatFirstRepeatsLate`, `statedFormatDoesNotReadUtf16AsItems`,
`rejectsFileTruncatedWithinItsSignature`; `BatchReaderTest.refusesUtf16Text`; `test_request_finds_the_stored_spelling`; `MineCommandTest.listsItemsets`.
