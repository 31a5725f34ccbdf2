# One queue of test classes

**Problem.** `bin/test` took 33 minutes on 32 cores. Maven starts a module only after the tests of its dependencies, so `coordinator`, `cli`, `system-tests` and Python ran as a
chain, and only `system-tests` forked.

| Option | Why not |
|---|---|
| Forks in every module | The chain stays, and each module ends with its slowest class |
| One Maven process for each module, after one build | Maven 3.8 resolves a sibling only if the same run has compiled it, so each process would regenerate the protobuf sources under the others |
| One Surefire execution over all modules' classes | One working directory and one class path: `ArchitectureTest` and the logging and JUnit settings of `system-tests` would apply to every test |

None of these was timed. **Chosen:** Maven lints, compiles and writes each module's class path once. Then each class runs in its own JVM through JUnit's console launcher, in one queue with
the Python client, slow classes first. There is one job for every two cores. Simulations use every core and no real clock, so they run at a lower priority than tests with
real timeouts. The console's three parts are three classes. Arguments still go to Maven, for single tests.

| Run on 32 cores, shared with other builds | Seconds |
|---|---|
| The build with static analysis | 86 to 94 |
| The tests of 0.4.0 in the queue, at a load average near 100 | 768 |
| After the redesigns, with eight failing classes that waited for their timeouts | 1,009 |

A class has the tag `slow` if it took 65 s or more in one of those runs.

**What went wrong.**

- `xargs grep -l` exits with 123 without a match, which ended the first run after one job.
- Maven's `--quiet` hides the warnings that `failOnWarning` fails on. The build now logs everything, and prints all but `[INFO]` after a failure.
- One browser test found a paused site healthy. Seven repeats of its pauses showed no fault. The run had been started in the background, and its shell ended at about that second: the kernel
  sends SIGCONT to the stopped members of a process group that becomes orphaned. Start a background run with `setsid`.

**What bounds it.** `UpgradeTest` runs its cases in turn, because the stored clusters fix their ports.

## The start of processes

A run on a machine three times slower took 1,906 s. Nearly all of its longest jobs start real processes, each of which loads 12,000 classes or fewer and ends within a minute.
The table has the CPU seconds of one cluster of one site, with `cluster start`, an `ingest` and a `query` of three baskets. Each row is one run on a loaded machine.

| Options | Commands | Nodes | All |
|---|---|---|---|
| None | 8.9 | 18.3 | 27.2 |
| The launcher's class archive | 6.2 | 16.0 | 22.2 |
| An archive of every class that this run loads, which takes 30 s longer to create | 6.0 | 14.2 | 20.1 |
| That, and only the first compiler | 3.7 | 8.5 | 12.2 |

`bin/test` now uses the launcher's archive and the first compiler for the processes of system tests. Classes with the tag `large-data`, and since the seventh fault check those of the package `faults`, keep the optimizing compiler, so its code is still tested in real nodes.
The archive needs its jars at the start of the class path, and child processes inherit both.

## Static analysis beside the tests

In a whole run on 32 cores, the classes without the tag `slow` took about 3,030 s in all, and the longest 62 s. That is 190 s in 16 slots. But no test started before the build, which took 114 to 147 s in three runs, so `--fast` needed
over five minutes. Error Prone was most of that, and it follows the chain of modules: on two cores the same build took only 168 s.

The build now compiles without the analysis. A job of the queue compiles everything again with it, in `target/lint`, and another checks the format. In the next whole run the build took 33 s, and that job 186 s.
It costs one more plain compilation, about 40 CPU seconds, and a finding of the analysis no longer stops the tests. Tagging the 13 classes of 40 s and more as slow would have saved only 40 s, and taken them out of the loop.

## A failure whose output is lost

Only the last lines of that run survived, and they were the process logs of one of its two failures. `bin/test` now ends with each failed test's name, exception and innermost test frame.

## The whole suite afterwards

At 60e9165f, on 19 cores, it took 1,301 s: 114 s for the build, and 304 jobs with 9,387 s in all. No test with a class-level timeout used over 19% of it.
`UpgradeTest` took 739 s, so no number of cores brings the suite below 14 minutes until its stored clusters can move to other ports. On a fresh clone and 32 idle cores, `--fast` took 256 s in one run at 323432a1, of which the build was 31 s.

## Two cores

Every job has passed on two cores without outside data, each in its first run, and so has `test-release`. **That was not one run.** `.ci/run` at ede646eb passed its first 99 jobs, with all the slow ones, in 7,413 s, and was not awaited.
At e349c861, the 246 jobs that it had not yet reached or whose class had changed ran one at a time on each of eleven pairs of cores. `RollingUpgradeTest`, in which only a helper method had moved, was not repeated.
Together the 315 jobs have 4,081 passed tests, and 27 skipped for a known bug or absent data. They took 9,174 s, so a whole run needs about 2 hours and 35 minutes.

| Job | Seconds on 2 cores | In a whole run on 32 |
|---|---|---|
| `UpgradeTest` | 662 | 714 |
| `FaultHistoryTest` | 623 | 353 |
| `RollingUpgradeTest` | 497 | 289 |
| `ReplayTest` | 359 | 301 |
| `ClusterSimulationTest` | 320 | 308 |

The first estimate was over three hours, from the jobs' times on 32 cores. But there the simulations had yielded to 15 other jobs, and many were three times as fast alone.
Two jobs at a time were not tried: the clusters with faults are already slower on two cores, and their timeouts are real.
