# O40: A saved result that was corrupt on all three disks kept both followers unready

**Found by** the independent test of the operator's tools. After a read of the result, both followers reported "copying the files of 1 documents" until a `restore`.

**Cause.** A coordinator drops a damaged file from its index, but its list of changes did not say so. A follower downloads only from the leader, so each went on believing that the other had the file.

**Fix.** A discard changes the id of the listing, as a restart does, and the peers list all headers again. Publishing a deletion was rejected: it would delete the intact copies.

**Cost.** One full listing for each damaged file. **Test.** `DocumentStoreTest.attachmentThatIsCorruptOnAllDisksKeepsNoCoordinatorUnready`.
