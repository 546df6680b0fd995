# Running the stages of the full run side by side

Status: in force. The full run builds once, and runs the deterministic tests on idle processor time beside the tests that depend on real time.

The full run took 33 minutes on 32 cores, and the aim is 20. Maven tested one module after another, so most cores were idle for much of it.
It also stopped at the first module that failed, so each further failure cost another run.

## Options

| Option | Verdict |
|---|---|
| `mvn -T` | Not built. Nearly each module needs the one before, and waits for its tests too. |
| Several Mavens on one build | Not built. Maven 3.8 finds another module's jar only by building it again, beneath the running tests. |
| A JVM for each class | Not built. A JVM that runs the simulation spends about a minute of CPU time on compiling it. |
| Our own runner, with JVMs that take one class after another | Chosen. It costs about 800 lines, in `scripts/full`. `mvn verify` and the quick run are as they were. |

The tests are the same. With JUnit's dry run, Maven and the runner each listed 2,119 tests in 388 classes, with equal counts in each class.
A dry run does not list repeated or parameterised tests, which JUnit finds in the classes that it is given.
We planted a failed assertion, a failed `@BeforeAll`, an exit, an `OutOfMemoryError`, a stale `@ExpectedToFail`, a failed Python test and a misformatted file.
One run reported them all, and failed. A build that fails skips the Java tests, and fails the run too.

## What protects the fault tests

[An earlier decision](sorting-the-tests.md#the-full-run) kept the simulation away from the end-to-end tests, since it fills every core. It now runs under `SCHED_IDLE`, and gives way to any other thread.
It still shares caches and memory bandwidth. Only listed packages run so: a class elsewhere counts as depending on time.

The other tests share one budget of cores. An end-to-end fault test keeps five. Eighteen classes that are not about faults take two or three, and passed on two each, but for a metric that `PrometheusIT` missed.
`IngestIT` was to be one more. It failed with "the batch was withdrawn", and we blamed its two cores. But it failed alike when it ran alone: the cause was a change to refused batches. It keeps five until it has passed on fewer.
A real-time unit test takes one core. These used 48 minutes of CPU time in all, or about half a core each while they ran.

The server's tests claim single ports at random, and held up to 7,854. An end-to-end cluster needs 24 or more in a row, and would have found none among them. So those claims now end at port 26,000.

## The simulation's JVMs

We guessed that the simulation's own work fills the cores. Much of it was the optimising compiler. Each figure is the CPU time of one run on a busy machine, and each row includes those above it.

| Options | 60 seeds | 260 seeds | Ten classes |
|---|--:|--:|--:|
| G1 | 141 s | | 1,182 s, in more JVMs |
| The parallel collector | 128 s | | |
| A fixed young generation, and huge pages (which we left out) | 121 s | | |
| The launcher's lower limits on inlining: chosen | 75 s | 130 s | 560 s |
| Only the first JIT tier | 47 s | 143 s | 743 s |

## The time to expect

These are estimates from samples on four busy cores, and not from a whole run.

| Work | Reserved core-minutes | Note |
|---|--:|---|
| End-to-end | 470 to 600 | About 130 tests were timed. A torture takes two minutes, and most others 15 to 45 s. |
| Real-time tests, and the voters' processes | 100 to 120 | `BranchTest` is the longest at five minutes, so none had to be split. |
| Deterministic tests, Error Prone and the other checks | none | They need about 150 minutes of CPU time. The end-to-end tests leave half of what they reserve. |

With 1.5 minutes to install and build, that is 19 to 24 minutes. The limit is now the five cores of each end-to-end fault test, of which it uses two to three.

## Whole runs

| Run | Beside it | Took | End-to-end | Deterministic | Failures that the overlap or the crowd may have caused |
|---|---|--:|--:|--:|---|
| 1 | up to eight builds and test runs | 30:56 | 21:18 | 30:12 | `BackupSequencesTest`, and `ChurnTest` once |
| 2 | a few small runs | 20:12 | 17:58 | 14:34 | none |
| 3 | nothing | stopped after 11 minutes | | | `ChurnTest` |

`BackupSequencesTest` talks to real sockets with timeouts, and starved at idle priority. That overlap is taken back: it now runs with the tests that depend on real time.
`ChurnTest` twice lost its connection to the voters in its last read, which it tries only once. The cause was not traced.
That overlap is taken back too: the test is unchanged, and runs before the other Java tests begin. Alone, the deterministic stage took 6:18.
A run takes about 450 minutes of CPU time, so 32 cores cannot finish it in under 14 minutes. The end-to-end tests are the longest path, and begin only once the last release is built, after about two minutes.

A fourth run then failed `FormerVotersTest.aHandoverWhoseLeaverRunsOnLeavesNoSeatEmpty` beside the other stages, and was stopped. For a minute one voter waited for "a voter that has the last writes which a node has seen", and the other was electing a leader.
That may be a real race that only a crowded machine reaches. It was not traced. So the whole overlap with the tests of real time is taken back: they now end before the end-to-end and deterministic stages begin.
That adds several minutes, so the aim of 20 is missed. To reach it, the voters' tests must bear a busy machine, or `BranchTest`, which takes five minutes, must be split.
