# C2, second part: a node ended without logging why

**Found by** the independent test of 0.3.0, whose leader ended under concurrent builds with status 1 and no line.

**Cause.** The handler of uncaught exceptions looked up a logger, logged, and halted in a `finally`. All but the halt allocate, so on a full heap only the halt happened. A second
failing thread could also halt while the first was still logging. Nodes with generated JVM options end through `-XX:+ExitOnOutOfMemoryError`, which prints its own line; this cluster had no options file.

My first guess was that this line of the JVM, which goes to standard output, was lost. `cluster start` keeps both streams.

**Fix.** `CrashHandler` prepares a line at the start, and writes it to the descriptor if the logger runs out of memory. It executes that path once beforehand, because linking a call allocates. It is synchronized.

**Other places.** No other code of a node exits or halts. Nothing can be logged at `SIGKILL`, which is how the kernel ends a process when the machine's memory is full.

**Cost.** None.

**Test.** `CrashHandlerTest` fills the heap of a process.
