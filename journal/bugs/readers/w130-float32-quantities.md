# W130: a `float32` return did not cancel its sales

**Found by** the independent test of the clients, as a lead. A test reproduced it.

**How it showed.** The command line counted an item with the Parquet quantities 30.1, 20.2 and -50.3. Python did not, unless the type was `Float32` or `float32[pyarrow]`.

**Cause.** The values were widened to doubles before they were rounded to millionths: 30.100000 + 20.200001 - 50.299999.

**Fix.** A `float32` quantity is its shortest decimal text, in both readers. Codes and dates are read as before.

**Cost.** An affected receipt differs from its stored copy, so a reload needs `--replace`. As with doubles, a column whose only fractions look like `1.234` is refused if that decides a return.

**Test.** `test_float32_return_cancels_its_sales`, which failed before the fix.
