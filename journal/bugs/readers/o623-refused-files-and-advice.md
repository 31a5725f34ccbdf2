# O623 to O630: ordinary files were refused, or the advice failed

**Found by** the independent tests of the readers and of the libraries.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| O623 | For one column of quoted, joined items, both advised formats gave wrong items | Only the first line was searched for quotes | Any sampled row gives the advice `--item-separator` | `cell-cases.txt` |
| O624 | A catalog cell with a line break and commas was "an unclosed quote" | Only the number of separators was compared | The cell's last line must also hold the cells before its column, as a swallowed row does | `BasketReaderTest.catalogCellMayHaveALineBreakAndSeparators` |
| O625 | `mine --catalog` advised options that it lacks | The messages were written for `catalog` | `CatalogAdvice` names the edit of the file | `MineCommandTest.adviceForCatalogNamesNoOption` |
| O626 | A backslash escape got the library's message; `$ -` and `0.00-` were refused; a row of dashes got advice about footers | Not foreseen | The message names the escape; the zeros are read; the row is skipped | `cell-cases.txt` |
| O627 | Python refused a Boolean tag column | Tags were read as codes | It is `true` or `false` | `test_boolean_column_is_a_tag_in_lower_case` |
| O628 | Python refused the site's zone `+03:00`, and failed on `day_start="04:00"` | `ZoneInfo` takes no offset; no type was checked | Both are parsed | `cell-cases.txt`, `test_invalid_day_start_names_the_parameter` |
| O629 | `--output x.arrow` wrote a stream, which readers of that extension refuse | One format for two extensions | Refused, naming `.arrows` | `OutputOptionsTest.arrowFileExtensionIsRefusedForAStream` |
| O630 | `mine \| head` failed with German system messages | The message was compared with `Broken pipe` | It is compared with that of a provoked error | `OutputOptionsTest.closedPipeIsNoErrorInAnyLanguage` |

Backslash escapes are not read: `"C:\"` is a valid cell in standard CSV, so the two dialects cannot be told apart.

**Cost.** A job that writes `.arrow` needs another name. The test of O630 shows the bug only where the C library's German messages are installed.
