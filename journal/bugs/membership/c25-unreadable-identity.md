# C25: an unreadable `identity.json` stopped every start

**Found by** the independent test of the sites' logs. A sector of the file failed with `EIO`, and each start exited with an error that named no file. A corrupt file was repaired.

**Cause.** `DirectoryIdentity` handled no read error of either file, in a site's directory or at the top of any data directory.

**Fix.** An unreadable checksum is written again after the usual check of the identity. An unreadable identity is written again if the checksum is that of the expected content.
Otherwise the start is refused with both names. Treating the error like a mismatch was rejected, because a transient one would hand the directory to another cluster.

**Cost.** If both are unreadable, or a packed process's sites have changed too, an operator must delete the two files. **Test.** `DirectoryIdentityTest`.
