# O95: at a level, an existing category was refused as unknown

**Found by** the independent test of the core. 0.3.0 has it too.

**How it showed.** `level: brand` with `excludeCategory: [Alcohol]` got 400 if every brand of alcohol also had other items.

**Cause.** A level knew only the categories that wholly contain one of its values.

**Fix.** It knows all categories of the catalog, and such a category matches no value. A saved result stores only the level's values, so a new filter on it still gets the 400.

**A fault of the first version**, from its independent test. A saved view with such a category was refused too. A level's saved result now uses the matches that are stored with its view.

**Cost.** None. **Tests.** `ItemCatalogTest` and `ResultLabelsTest.savedViewOfALevelKeepsACategoryWithoutValues`.
