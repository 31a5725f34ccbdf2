# L23: separate tables with `--source` lost baskets

**Found** by the independent test of loading, in the changes for 0.4.0. `ingest tills --separate-tables --source NAME` stored 2 baskets where `mine` reads 4 if two tables were equal,
and was always refused if they differed. 0.3.0 was also wrong.

**Cause.** All tables had one source, so the second was compared with the planned batches of the first as "its own".

**Fix.** Tables without ids that share a `--source` are separate tables in the sense of [W36](w36-separate-tables-count-again.md): they are not compared with
each other, and each stored batch stands for one of them. A batch that no table has any more causes the usual refusal of an edited input.

**Not chosen.** Refusing `--source` for several tables: the manual allows it for a directory, and it works when the ids differ. A source `NAME.till1` for each
table: `expire --source NAME` would find nothing.

**Cost.** A shuffled table that has several batches is refused, because the source does not say which batches were one table.

**Tests.** `IngestCommandTest.separateTablesShareANamedSource` and `separateFilesOfANamedSourceCanGrowButNotChange`.
