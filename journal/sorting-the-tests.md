# Sorting the tests

On two cores, `scripts/test` took 48 minutes and installed system packages, so a newcomer would not run it and nobody ran it while working.
We wanted a run of about four minutes, without losing any check from CI.

## Where the time went

We timed each class once, on four busy cores. Three kinds of test took nearly all of it: those that start real processes, those that wait for real
ZooKeeper servers and bookies (up to 81 s a class), and the simulation's scenarios, which repeat for many seeds (112 s for the largest class).

## Options

| Option | Verdict |
|---|---|
| List the quick tests by name | Not built. A new test would be left out unless someone remembered the list. |
| Tag the slow tests, and run the rest | Chosen. A new test runs in both until someone tags it, and the full run ignores tags. |
| Leave the simulation out | Not built. It is the cheapest check of the protocol that we have. |
| Run each scenario with its first two seeds | Chosen. It took the largest class from 112 s to 28 s. One small JUnit extension does it, so no scenario had to change. |

The quick run also leaves out the format check and Error Prone. It keeps one real cluster, `SmokeIT`, which kills the publisher under load and checks every receipt.

## What it costs

The quick run has no power cut, no full disk and no real ZooKeeper election but the one in `SmokeIT`. A change to storage or to the voters needs `scripts/test --full`.

On two cores of a busy machine, the first version took 3:25. It grew to 6:10 when the simulation began to run the real storage code, and took 3:54
once the five longest failure scenarios were left to the full run. Each figure is one run, from a fresh clone with Maven's cache filled.
