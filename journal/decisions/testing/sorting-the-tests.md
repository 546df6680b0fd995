# Sorting the tests

Status: partly overturned. All but those tagged slow, with two seeds each, and one real cluster. Later: [The stages of the full run overlap](overlapping-stages.md).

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

## The full run

The full run took 19:38 on 32 cores, and must stay under 20 minutes. Much of it left most cores idle. No test, seed or limit was changed to shorten it.
The parts were timed on four cores, so the savings are estimates.

| What | Before | Now | Saves, about |
|---|---|---|--:|
| The model check, on one core | before Maven | beside Maven's first modules | 40 s |
| The ten cases of `VoterDisksIT`, 9 to 41 s each | one after another | one for every four cores, with `FailoverIT` still alone | 110 s |
| The end-to-end tests | in any order, so that a torture of 110 s might begin last | the lengthy ones first | up to 100 s |
| Clusters at once | one for six cores | one for five | a sixth of those tests' time |
| The start of a node | | from [an archive of its classes](../failover/cold-starts.md#an-archive-of-classes), once one node has lived for 30 s | 1 s each |

A torture used 2.7 of four cores on average, and three short tests 2.3. One cluster for four cores would fit that average, but starts come in bursts, and a fault
test must not fail for lack of a processor. For the same reason the server's tests, which fill every core with simulations, do not run beside the end-to-end tests.
Building modules side by side would gain little, since nearly each needs the one before.
