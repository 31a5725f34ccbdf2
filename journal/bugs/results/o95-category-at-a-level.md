# O95: at a level, an existing category was refused as unknown

**Found by** the independent test of the core. 0.3.0 has it too.

**How it showed.** `level: brand` with `excludeCategory: [Alcohol]` got 400 if every brand of alcohol also had other items.

**Cause.** A level knew only the categories that wholly contain one of its values.

**Fix.** It knows all categories of the catalog, and such a category matches no value.

**A fault of the first version**, from its independent test. A saved view with such a category was refused too. A level's saved result now uses the matches that are stored with its view.

**A new filter on a saved result** still got the 400, because the result stored only the level's values. Its header now has the categories too, in the unreleased version 3. The current catalog's categories were
rejected: one that is created after the save would be accepted, and silently match nothing.

**A result that 0.3.0 saved** has no such list. It accepts a category of the current catalog if that has none of the result's values now either, so that matching nothing is right for both catalogs. Any other is still refused.

**Cost.** The names of the categories in each saved result of a level. **Tests.** `ItemCatalogTest`, `ResultLabelsTest.savedResultOfALevelKeepsACategoryWithoutValues` and `ResultLabelsTest.savedViewOfALevelKeepsACategoryWithoutValues`.
`ResultLabelsTest.version2ResultOfALevelKeepsACategoryWithoutValues` asserted the 400 before.
