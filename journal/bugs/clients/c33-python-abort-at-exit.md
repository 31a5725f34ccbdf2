# C33: a Python program aborted at its exit

**Found by** the independent test of the clients. 0.3.0 has it too.

**How it showed.** On busy cores, 6 of 138 programs that ended right after a fetch got SIGABRT.

**Cause.** Arrow's threads read the reply's `bytes` object. Probably one released it while the interpreter shut down; no stack trace was taken.

**Fix.** The calling thread reads the reply. None of the finder's 237 runs then aborted.

**Cost.** The columns are decoded in turn; not timed.

**Test.** `test_only_the_calling_thread_reads_a_download`.
