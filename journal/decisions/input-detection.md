# Detecting the layout of a file

input-grammar.md has the later design, which replaced parts of this one.

**Problem.** Any text is a valid item, so a wrong reading never fails by itself: a header becomes a basket, a CSV row
becomes one FIMI item, and receipt lines become two-item baskets.

**Chosen.** Read without options only on positive evidence (a signature, known column names, one dominant separator).
Otherwise refuse and name the option. Site and date columns are detected by default: grouping by receipt number alone
silently merges the receipts of different stores and days.

## Headers above baskets

Known column names and text above numbers are easy. An unknown header has only statistical evidence: its values do not
recur. The table has the percentage refused of 500 random slices of groceries.csv.

| Rows | Format | Clean (false alarm) | Unknown 3-cell header | One-cell title, no empty row |
|---|---|---|---|---|
| 10 | detected | 6.8 | 55 | 28 |
| 50 | detected | 2.4 | 98 | 49 |
| 400 | detected | 0.0 | 100 | 100 |
| 10 | stated | 0.0 | 0 | 0 |
| 50 | stated | 2.4 | 97 | 50 |
| 400 | stated | 0.6 | 100 | 100 |

- The first rule for a stated format required that no other row be isolated. It found 35% of the titles at 400 rows.
  Tolerating 2% of isolated rows finds all, and false alarms went from 0.2% to 0.6%.
- The rule refused 2.2% of clean 400-row slices of retail, whose rare items do not recur. Numeric rows are now exempt.
- `item1,item2` is not proof of a header: generated data uses such names. They must not occur in other rows.

### Titles above short files

The table shows the gap: half of the titles above 50 rows became baskets. FIMI text with named items had no such check
at all. Three kinds of evidence now apply to an isolated line. The percentages refused of 500 slices of groceries:

| Input | Rows | Clean | `Weekly report` | `Corner shop` | `corner shop` |
|---|---|---|---|---|---|
| CSV, before | 10 / 50 | 6.8 / 2.2 | 26 / 54 | 26 / 54 | 26 / 54 |
| With title words, and a contrast (capital, date, spaces) to every item | 10 / 50 | 7.2 / 2.2 | 100 / 100 | 77 / 58 | 27 / 54 |
| Contrast to 98% of the items, and a phrase needs only half of the rows to recur | 10 / 50 | 11.0 / 4.0 | 100 / 100 | 99 / 100 | 92 / 99 |
| `.dat` with named items, before | 10 / 400 | 0 / 0 | 0 / 0 | | |
| The same, now | 10 / 400 | 0 / 0 | 100 / 100 | | |

One product, `UHT-milk`, defeated the strict contrast. We accept the false alarms on tiny files because a refusal costs one
option and a miss changes every support; at 400 rows they stay at 0.2%. Refusing every isolated first line would close
the rest, but `tea / jam / rye` is a valid file.

## Variants of sample files

215 variants of six samples (separators, titles, line ends, date and number spellings) led to these changes: refusing
`1.1E+01` in basket CSV and `4011.0` near `4011`; refusing an item column with no values; trimming the cells of JSON and
Parquet tables. Letter case, full-width forms and decomposed accents still give different items, deliberately: items are
opaque in the HTTP API, and normalizing only files would split one product between the two routes.

## Speed

Measured on 32 shared cores at a load average of 30 to 45, so only ratios are meaningful.

| Input (kosarak, 8M items), one thread | Time |
|---|---|
| FIMI, 32 MB, warm, 4 runs | 214 to 326 ms |
| Basket CSV, 32 MB, warm, 4 runs | 242 to 284 ms |
| Receipt lines in order, 87 MB, 256 MiB heap | 6.3 s; 5.7 s with packed id prefixes |
| Receipt lines shuffled, 256 MiB heap | 26.7 s; 20 to 22 s with packed id prefixes, also with a 2 GiB heap |

Basket CSV uses the FIMI tokenizer up to the first quote and trims the dictionary instead of each cell, so it costs the
same. Fully shuffled lines are the slowest case: nearly every line is its own object in the sort and the merge. Garbage
collection is only 3.6 s of that. A columnar buffer with a radix sort is the next step, and has not been tried.

## Evidence that a reading does not explain

**Problem.** The first readers took the columns that they knew and ignored the rest. An unknown till, date or quantity column
then merged receipts or counted returns, without a message.

| Option | Result |
|---|---|
| Longer lists of column names | Not built: it fails for each new language. Only tills and quantities have a short list, for files too small to show structure |
| Refuse every unused column | Not built: it refuses bread_basket and complete_journey |
| Refuse a column that varies within a basket | Not built: so do prices |
| Refuse a column that is constant in runs of a basket's rows, unless the item determines it | Chosen. It accepts those two files; its rate of false alarms is not measured |

The check misses a key column with an unknown name if the rows are shuffled. It remembers a bounded number of baskets, so it
also misses ids that first repeat late in a large file.

- **Quantities** are never applied by name. complete_journey has 8,869 lines with quantity 0; dropping them leaves 155,518 of
  155,848 baskets, which would silently differ from other tools. Only negative numbers ask for the option.
- **Exponents.** Refusing all of them refused complete_journey for two exact values. A program that rounds rewrites every code
  of a length, so a code of that length in full shows that the others are exact.
- **Several files.** Merging them joins Monday's receipt 1 with Tuesday's; separating them splits the receipts of a partitioned
  table. So a key in two files asks. That keeps two 64-bit hashes for each receipt, only if there are several files.
- **Time zones.** Parquet stores an instant; pandas keeps the zone only in its own metadata. We ask in place of parsing that.

The detection code grew, although it was meant to shrink: the checks for titles above baskets have no structural replacement.
