# All periodic tasks tick together

Status: in force. All periodic tasks of all nodes run at the same moments. An idle cluster is still far above 0.1 cores.

## The problem

[An idle cluster](../voters/quiet-voters.md) should take 0.1 cores. **That is still missed by far.** The same work also matters under load. In a profile of a node with 400,000 events a second,
heartbeats, probes, ZooKeeper and upkeep had 28% of the samples outside the compilers. Each timer had its own phase, so nearly every message woke a thread by itself, with cold caches.

## What changed

1. **Timers run at multiples of their period,** counted from the time of day (`TickSchedule`). So the heartbeats, probes and polls of all nodes leave together, 35 ms after a beat, when its entries are done.
   The failure detector dates a round by when it was due. Otherwise four rounds could add up to 399 ms, and the claim would wait for a fifth.
2. **The socket's thread answers a heartbeat** if the control loop is idle and has run within 100 ms. A loop that hangs in a task is silent at once, as before. One that is frozen in its sleep is found up to 100 ms later.
3. **`/proc/stat` is read without regular expressions,** and `/proc/self/status` every two seconds instead of at every heartbeat. Reading them was 15% of the control loop.
4. **Repair reads manifests through a watch.** Every storage node asked ZooKeeper for every log's manifest each second, so a node's requests grew with the groups: 27 a second with 16, and 75 with 64.
   Reading them in one request was rejected, since an answer above 1 MB breaks the session.

## Figures

Five idle nodes shared three cores of a busy machine. These are seconds 40 to 60 after the cluster was ready, in one run each, with changes 1 to 3 together.

| Cores, and wake-ups a second | Before | After |
|---|--:|--:|
| The sockets' threads | 0.201; 1,213 | 0.142; 497 |
| The control loop | 0.130; 648 | 0.095; 231 |
| ZooKeeper's sockets, which no change touched | 0.029; 251 | 0.039; 268 |
| All but the compilers | 0.72; 4,690 | 0.71; 3,686 |

Most untouched threads were about 30% dearer in the second run. Allowing for that, the first two rows fell by 45%. Without that allowance they fell by 28%, and the total did not move.
"After" also had [slower idle timers](slower-idle-timers.patch) for the feed and the publisher, which by arithmetic are about 180 of the saved wake-ups. They were left out, since they shift every seed of the simulation,
and two scenarios of `FailoverScenariosTest` then failed: `aStandbyThatCannotFenceLeavesTheLogToTheNext` and `onlyTheFirstStandbyReplaysALogWhileTheVotersElect`. We did not find out why.

With change 4, five nodes with 16 groups and a roll-over every 15 s made 11 to 30 requests a second each. That was not run in turn with the old code, nor with more groups or nodes.

Failures are found as quickly. At the reference load, groups were claimed 0.29 to 0.42 s after the window's end before, and 0.35 to 0.40 s after, in three faults each.

## Not built

- **One thread for the control loop and the small sockets.** Incoming connections are not known to be small, so a large frame could then delay a tick.
- **One heartbeat for each pair.** It would halve those messages, but a standby would no longer time its own round trip.
- **Logs on the voters' leader.** Its failure would then cost an election before each takeover.

## What is left

ZooKeeper now has the most wake-ups. Each storage node writes a mark every second, and each write is synced by five voters. The checks for old disks rest on that rate.
