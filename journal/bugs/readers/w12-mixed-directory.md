# A README in a directory counted as baskets

**Found by** the independent test of 0.3.0: `mine DIRECTORY` with a Parquet file and a README.txt of two lines counted two more baskets.

**Cause.** Each file's format was detected alone, and any text fits one basket a line.

**Fix.** `MixedFormatCheck` sees all files of a directory, also with `--separate-tables`, which gives each its own reader. It refuses tables beside
files without columns, and among the latter two extensions, integers beside words, and a name such as README. That also refuses the pieces of a CSV
table that `split` left without a header. Empty files fit any directory.

**Not chosen.** Skipping such files: the skipped one may be the data. One format for all files: CSV beside Parquet is read correctly, because each has
a header.

**What no byte tells.** `notes.txt` with words beside `monday.txt` with words equals a file of baskets. A file that the user names is never compared
by its name.

**Cost.** A directory with `monday.dat` and `tuesday.txt` must be passed file by file.

**Test.** `InputOptionsTest.rejectsDirectoryWithFileOfAnotherFormat`.
