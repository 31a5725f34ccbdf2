# O132 and O133: a frequent bundle defeated small requests

Found by an independent test with 20 baskets of the same 20 or 30 items.

O132: `--exclude` of the bundle's items, `--top-k 50` on its ties, and `--include` or `--consequent` in `mine` ended with `RESULT_TOO_LARGE`, because those filters applied only after the search.
The [search is now restricted](../../decisions/dense-bundles.md) by them. Test: `DenseBundleTest`.

O133: `--max-lift 1` took over 30 s, because every rule of the bundle was generated and then rejected. `RuleGenerator` now prunes by `maxLift`.
The 42 rules take 4.2 s of CPU time, with the start of the JVM and the mining of a million itemsets (one run). Test: `RuleGeneratorTest`.
