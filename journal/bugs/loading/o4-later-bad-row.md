# O4: a bad row in a later file inserted the earlier ones

**Found** by the independent test of 0.3.0: a misspelled site in the second file gave status 2 with the first file inserted.

**Cause.** All files were parsed first, but routing, the option checks and the comparison with the sites ran for each file just before it was sent.

**Fix.** `FileIngester.createAll` routes every input, and `CommandIngester` compares all of them, before the first write. A later file is compared with the batches that the earlier ones will add.

**Other places.** A conflicting receipt (409) and a date outside the window (422) are decided by a site for each batch, and the other batches are inserted, as the manual says. A site that lists its batches
later than 5 s is compared by itself, after the others have been loaded.

**Cost.** One refused file now stops the command's other files.

**Test.** `IngestCommandTest.badRowOrRefusalInALaterFileInsertsNothing`.
