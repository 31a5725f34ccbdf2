# O75: nightly files of 0.3.0 were refused without an upgrade step

**Found by** the independent test of the clients, in this release's stricter readers.

| Refused input | Cause | Fix |
|---|---|---|
| A numeric `birthdate` or `best_before_date` | Every name that ends in `date` counted | Names of a product's or a person's dates do not |
| `load_date` or a fiscal calendar beside `--date` | The same | They count only without `--date`, where they may be the only date |
| A constant `{"terminal": 3}` | The name alone was refused | As for a flat column, the cells must differ within a basket |
| `{"refundable": true}`, `{"temperature": -18}` | They were taken for returns | Those names are not |
| Basket ids with direction marks | No option loaded them | `--item-formatting` applies to ids |
| An unused column that looks like a key | Ambiguous, as in [O28](o28-clean-input-newly-refused.md) | The changelog names `--ignore-column` |

**Not chosen.** Keeping the marks by default if all ids of a file have them. An overlapping export without marks would then count twice with status 0,
and no file shows which spelling the cluster has. The reproduction script, which passes no option, therefore still reports that one file.

**Cost.** Such ids need the option. With `remove`, and so in `mine`, `1` with and without marks is one receipt. The shared case that expected a refusal now expects that basket,
and two new tests expect the refusal without the option.

**Tests.** "Tills" and "Dates" in receipt-cases.txt, `InputOptionsTest.onlyAPossibleDateOfSaleContradictsTheStatedDate`,
`BasketReaderTest.basketIdWithDirectionMarksNeedsAnOption` and `test_basket_id_with_direction_marks_needs_a_parameter`.

## Regressions of the fix

**Found by** the independent test of the readers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `keep` and then `remove` gave 200 baskets for 100 receipts | Dated receipts were looked up only beside undated batches and those of earlier releases | Both clients look them up and refuse if the option is passed; `ingest` also does on every date that it has loaded | `IngestCommandTest.idsInAnotherFormattingAreRefused` |
| So did the opposite order, and ids between STX and ETX from both clients | `ReceiptLookup` normalized only the stored id | It normalizes both | The same, and `test_id_in_another_formatting_is_refused` |
| `pdt_id`, `total_bdt`, `promo_end_date`, `last_visit_date` and `ingestion_time` were refused beside `--date` | The wider names of [W74](w74-other-date-spellings.md) | They are exempt | receipt-cases.txt, `InputOptionsTest.onlyAPossibleDateOfSaleContradictsTheStatedDate` |
| So was a `created_at` at 00:10 of the next day | `--day-start` was ignored | It applies | `InputOptionsTest.unusedTimeBeforeDayStartEqualsTheStatedDate` |

**Failed attempt.** Deciding by the listing alone missed Python's batches, which it omits (`idThatAnotherClientStoredWithControlCharactersIsRefused`).

**Cost.** In those cases, new receipts are sent twice, and the site reads that date's batches for each request. The time was not measured.
The exemptions are lists of words, so other such names still need `--date-column none`.

Two further cases are [W87](../loading/w87-plain-ids-beside-marked-ids.md) and [O90](o90-parquet-duration.md).
