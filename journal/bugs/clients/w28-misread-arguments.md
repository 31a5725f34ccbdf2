# W28: commands misread arguments

Found by the independent test of the clients. Its script is lost, so the options of the query commands and of `mine` were read for such cases.

| Arguments | Were read as | Now |
|---|---|---|
| `count tea,jam`, `--exclude "tea jam"` | One absent item: the count 0, or no exclusion | Refused if no basket has that item, but each part is an item |
| `count tea --sites a b` | The itemset {tea, b} at site a | Refused if `b` is a site |
| `@name` | The content of the file `name`, if it exists | The text |
| `--include ""`, `mine --sites ,` | An empty result | Refused |
| `--base-all-sites --base-sites a`, and the same for dates | Only the second | Refused |
| `--timeout-seconds 5d` | 5 seconds | Refused |

Splitting a list would be a guess, because items can have commas and spaces. Percentages, decimal commas and repeated single options are read
rightly or refused, by the code; `--min-support 1` is 100%, as documented. With `--level` the catalog already refuses unknown values.

**Cost.** Each item with a separator costs one count request. An absent item whose words are all items, such as `milk chocolate`, is refused
instead of counted as 0; the HTTP API still counts it. Undocumented argument files no longer work.

**Test.** `CommandArgumentsTest`.
