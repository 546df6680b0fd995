# The first standby follows the log

Status: overturned. The first standby followed its own copy all the time. It now [holds a snapshot](snapshots.md) near a window's end.

## The problem

When an owner failed at a window's end, the survivors replayed ten seconds of its logs on full processors.
On five nodes of one core at 5 M events/s, the last heir had fenced 0.46 to 0.93 s after the end, and had replayed only after 1.19 to 1.79 s.

Following had lost [twice](standbys.md) [before](where-a-takeover-spends-its-time.md#the-second-trace): it cost 19 to 38% more CPU, and results came no sooner.
A trace showed why. The moment that a log moved, its next standby began a replay of the whole window, on the threads that were to fold the result.

## The options

These early measurements used throw-away patches on 0.5.0. Each run had three faults, and every answer was checked.

| Five nodes | Results after the three faults, s |
|---|---|
| One core each, 5 M/s, replay at the first silence (`early`) | 2.73, 1.96, 1.45 |
| The same with `follow` | 1.75, 0.99, 1.13 |
| Two cores each, 12 M/s, `early`, three runs | 3.45, 1.96, 3.74; 2.57, 1.05, 2.54; 1.99, 1.21, 2.25 |
| `follow`, begun only after a result, and the wait for news counted from the claim | 6.53, 0.96, 3.40 on a starved host; 1.57, 0.88, 1.47; 1.33, 1.20, 1.48 |
| Also form 6, six runs | 0.68 to 1.19 |

Following cost 0.05 CPU-seconds for a million events there. Summaries that the owner ships in the log would cost bytes, and an imitation of them did no better.

## What was built

- **It rests while a result is due,** unless the owner is suspected. It begins only in the first half of a window, since to begin is to replay the window so far.
  The patch began only within 400 ms of a result. That would miss the logs that are handed over just then, whose new standbys exist only a moment later.
- **It reads the local copy,** which the first standby has, up to the mark in the owner's last heartbeat. An heir is left with the last 100 to 300 ms of the log.
- **Its memory is leased** from what the owners' allowances leave over. If that runs short, it drops its state and is an `early` standby again.

From the fence to serving now takes 3 to 50 ms at 12 and 20 M/s, in [the traces](quick-takeover.md). Where no standby was following, in an overloaded run at 20 M/s, it took 1.1 to 1.6 s.
The threads that follow and fold took 0.31 to 0.33 cores of five nodes at 12 M/s, which is under 0.03 CPU-seconds for a million events and about a tenth of the nodes' CPU. That was a minute after the start, with the compilers still at work.

## What went wrong

A follower reserved 8 MB for its reads at every heartbeat, as a long replay does. With four followers on a node that recalled the loans of queries ten times a second, which `aLoanIsRecalledOnceTheGroupsNeedItsMemory` showed.
It now reserves by the number of entries that it lacks, and the largest that it has seen.

## What is left

A node whose `node.toml` was written by 0.5.0's `setup` or `cluster start` says `standby = "early"`, and keeps that.
After a result that is over half a window late, the standbys of the logs that have moved do not follow until the next window.
