# Keeping the quick tests quick

Status: in force. One seed for each scenario, not the two of sorting-the-tests, and the dearest classes only in the full run.

`scripts/test` had grown to about 23 minutes of CPU time. The aim was six minutes on two cores.

We measured each class's CPU time. The server's tests outside the simulation took 3.6 minutes, and all other modules' unit tests 3.2. Most of the rest was scenarios, which we ranked by their times in a full run.

Each row is one run on two cores of a busy machine, and includes the rows above it. The code changed between runs, and each compiled some of it, so the gains are rough.

| Change | CPU minutes | Elapsed |
|---|---|---|
| One seed for each scenario in place of two; 16 classes and 7 tests tagged `slow`; two JVMs for the server | 13.8 | 7:25 |
| Nine more classes tagged | 12.4 | 6:48 |
| Six more tests tagged; only the first JIT tier for Maven and the short-lived test JVMs | 10.0 | 6:19 |

The changes within a row were not measured singly. The second row gained half of what its classes had taken. Part of a class's time is the JIT's work, which passes to the next class when that one leaves.

The price is that most scenario classes now run only in the full run. The quick run keeps the random simulation, and the scenarios of failover, watermarks, queries and restores.
After a change to the clock or the closing rule, run their scenarios by name.
