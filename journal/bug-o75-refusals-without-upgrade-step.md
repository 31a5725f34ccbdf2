# O75: nightly files of 0.3.0 were refused without an upgrade step

**Found by** the independent test of the clients, in this release's stricter readers.

| Refused input | Cause | Fix |
|---|---|---|
| A numeric `birthdate` or `best_before_date` | Every name that ends in `date` counted | Names of a product's or a person's dates do not |
| `load_date` or a fiscal calendar beside `--date` | The same | They count only without `--date`, where they may be the only date |
| A constant `{"terminal": 3}` | The name alone was refused | As for a flat column, the cells must differ within a basket |
| `{"refundable": true}`, `{"temperature": -18}` | They were taken for returns | Those names are not |
| Basket ids with direction marks | No option loaded them | `--item-formatting` applies to ids |
| An unused column that looks like a key | Ambiguous, as in [O28](bug-o28-clean-input-newly-refused.md) | The changelog names `--ignore-column` |

**Not chosen.** Keeping the marks by default if all ids of a file have them. An overlapping export without marks would then count twice with status 0,
and no file shows which spelling the cluster has. The reproduction script, which passes no option, therefore still reports that one file.

**Cost.** Such ids need the option. With `remove`, and so in `mine`, `1` with and without marks is one receipt. The shared case that expected a refusal now expects that basket,
and two new tests expect the refusal without the option.

**Tests.** "Tills" and "Dates" in receipt-cases.txt, `InputOptionsTest.onlyAPossibleDateOfSaleContradictsTheStatedDate`,
`BasketReaderTest.basketIdWithDirectionMarksNeedsAnOption` and `test_basket_id_with_direction_marks_needs_a_parameter`.
