# O540: tag values with one hash counted as one

**Found by** the independent review of the libraries' use. `AP` and `B1` have the same `String.hashCode`, so a site could pass its limit of 128 values.

**Fix.** A record stores a CRC-32C beside each hash. A hash of 0.5.0 stands for any value with it. Replacing the hash would have counted each stored value twice, and refused writes at 64 values.

**Cost.** 4 bytes for each value that is new on a date. Each stored value is new once more after the upgrade.

**Test.** `TaggedLoadTest.valuesWithOneStringHashCountSeparately`, which failed before the fix.
