# The schema decides whether a table is read

**Problem.** 0.4.0 judged each unused column by its values: runs within a basket suggested a key, zeros a quantity, a dominant value a flag, and any date was compared
with `--date`. The verdict changed with the data. An independent test found 3 of 100 hourly exports with one header refused for a discount column, and a deletion flag
advised as a part of the id. Times at 00:00 were counted to tell padded dates from sales, and each threshold failed in one direction (W101, O123).

**Chosen.** The header and the options decide.

- With `--basket-column` and `--item-column` named, no other column is read. A suspicious name is a warning.
- Otherwise `ColumnKind` classifies each name. Descriptive ones are ignored. A till, a row type, a quantity, a date or an unknown name is refused, and the message has the options.
- `--date-column` is never moved, and `--time-column` always follows the site's rule. A detected column whose spelling has a time that the rule could move needs one of them.

| Option for a column of unknown name | Result |
|---|---|
| Keep the statistics | The job that passes its trial fails on some night |
| Keep them as warnings | `Ort,Bill,SKU` merges the receipts of two stores with status 0, which 0.4.0 refused |
| Ignore it, and refuse only a list of risky names | The same, for every name that the list lacks |
| Refuse it if it precedes the basket column | The order of columns would change the verdict |
| Refuse it, and ignore a list of descriptive names | Chosen: a gap in the list costs one option, and never a wrong count |

[input-detection.md](input-detection.md) rejected refusing every unused column, because that refuses bread_basket and complete_journey. With the list, all public data
sets give the same itemsets as with 0.4.0, without options. The price is that more first attempts are refused: of seven headers written after common retail data sets, three
are, for `reordered`, `cashier` and a `DAY` without a date column.

**Wrong guess.** Unknown names were at first accepted where each row is a whole basket, since they cannot divide one. An existing test showed a nested store and negative
quantities passing that way, so the rule applies to all tables.

**One exception.** A negative number in a price or amount column refuses a table that has no quantities, unless its columns are named. That row is a return or a discount, and
counting it is a wrong answer. Refusing every such header instead would refuse `Receipt,Item,Price`. The cells that have a role are still validated too: a missing id, a
joined item or a majority of returns is a property of the values.

**Since 0.6.0,** naming the basket and item columns lifts only the check of unknown names: the warnings predicted wrong counts. A ledger and the id `0` are refused on evidence, so
the last two limits below are narrower. [W616 to W622](../bugs/readers/w616-checks-that-only-warned.md) has both.

## Limits

A reader is a function of the bytes and the options, so it treats both files of a pair alike.

| File | The other file with equal bytes | Behaviour |
|---|---|---|
| A title above or among baskets | A basket of rare items; see [the five files](../bugs/readers/w18-titles.md#the-five-files) | Refused if it stands out, which [also refuses some short clean files](../bugs/readers/o12-clean-files-refused.md). Such files have no schema, so their checks stay statistical. |
| A ledger with at least as many deliveries as sales | A till's export with that many sales and returns | Positive quantities are sales, unless `--sales-sign` says otherwise |
| Rows without a receipt that have the id `0` | Receipt 0 of a table that numbers from 0, whose rows may be in any order | One basket, unless `--where` skips them |

## Speed

The reading time that `mine` prints, as the median of alternating runs on three shared cores at a load average near 50. The input is kosarak: 990,002 baskets and 8M items.

| Input | Runs | 0.4.0 | Now |
|---|---|---|---|
| FIMI text | 21 | 0.31 s | 0.33 s; the fastest runs are equal, at 0.28 s |
| JSON lines with a list | 9 | 1.59 s | 1.57 s |
| CSV with receipt and item | 3 | 5.8 s | 5.5 s |
| CSV with seven columns | 3 | 12.7 s | 11.8 s |
| The same as Parquet | 3 | 15.7 s | 11.1 s |
| Its first 2M rows as JSON lines | 3 | 4.3 s | 4.1 s |

Unused cells are no longer hashed or sorted, and Parquet does not decode them. The check for attached quantities at first ran two patterns on each distinct item of each batch,
which cost the JSON lists about 8%; a scan for a separator now precedes it.

## Tests that changed

- The tests of unused dates, `--midnight` and `UnassignedKeyTest` went with those checks. `otherColumnNeverRefusesNamedColumns`, `headerDecidesWhetherOtherColumnIsRefused`,
  `LoadReadingTest` and the last section of `receipt-cases.txt` state the new rules.
- Cases with a moved date now pass `--time-column`. Those with a `Type` column or an unknown one that was read now expect the refusal, or name the columns.
- `AmbiguousInputTest` asserts the limit on titles instead of failing as expected. Its case of a two-valued column is a row of `headerDecidesWhetherOtherColumnIsRefused`.
- An id's direction marks are always removed, because the site normalizes ids: `directionMarksDivideNoBasket`.
