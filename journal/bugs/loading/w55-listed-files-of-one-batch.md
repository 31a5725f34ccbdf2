# W55: the files of a directory that 0.3.0 loaded counted twice beside a new file

**Found** by the third independent test of the clients, as a remainder of [W5](w5-additional-repeats.md). Release 0.3.0 loaded a directory of three files without ids. Listed with a fourth file and
`--additional`, they gave 1,050 baskets for 600.

**Cause.** The earlier batch spans files, and was compared only with one input or with all inputs of the command. A loaded concatenation had the same effect.

**Fix.** If nothing else has matched an input, each source of its site and date is compared with the subsets of the command's inputs. A match of 100 baskets is present, and one of 20 to 99 is refused.

**Not chosen.** Refusing every file whose directory is a source of an earlier release: that refuses the new file by itself too, for which `--additional` is documented.

**Cost.** Up to 65,536 sums for each input and larger source; not measured. Of more than 16 inputs, either the loaded or the new ones must be consecutive. Otherwise the
[lookup of overlaps](../../decisions/overlap-lookup.md) refuses the command and names a loaded file, as it does for a part of a batch or an edited one.

**Tests.** `IngestCommandTest.filesOfOneBatchAreRecognizedBesideANewFile`, `filesOfOneSmallBatchAreRefusedBesideANewFile` and `manyInterleavedFilesOfOneBatchCountOnce`.
