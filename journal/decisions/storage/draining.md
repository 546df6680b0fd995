# Draining a node

Status: in force. When no manifest lists it, and each heeds the numbered drain.

## The problem

`drain` has to end with a promise: this disk may be erased, together with any others that are drained.
It must hold whatever crashes meanwhile, and add no cost per node that grows with the cluster.

## Who does the work

| Option | Why not |
|---|---|
| The command moves everything | It must stay alive, and two operators need a lock. |
| The draining node pushes its data | A dead node could not be drained, and that is the commonest case. |
| The node says "leaving" in its own entry | A restart forgets it, and two drains that are too many together cannot see each other. |
| **A mark in one shared entry** | Chosen. Owners already hand logs to a better place, and repair already takes the place of absent members. Both only had to read the mark. Admission is one compare-and-set. |

## When it is done

The first idea was to look at the manifests, and call the node drained when none lists it. That is a
snapshot. A writer that chose its members before the drain, or on a stale view, can record them
afterwards, and when a cluster is halved all three may be on erased disks. A waiting time would make a
clock part of the safety argument.

A list of barred nodes in each manifest closes that, but a cancellation must then undo it in every log,
and may crash halfway. So drains are numbered, and a manifest holds only the highest number that it
heeds. Cancelling touches no manifest. Without that check, `DrainTest` has a stale writer bring a
drained node back.

## What went wrong

- **A refused roll-over ended the writer.** We took the race for too rare to deserve better. But
  `drain a b c` begins three drains within a moment: writers flee the first node onto the
  second just as it is barred. In one run five of 17 logs were recovered for nothing. Now the writer
  drops the new ledger and tries again, unless an earlier write's outcome is unknown.
- **It looked only at the logs that have owners.** The rollups then added two that have none, and a
  node could have been called drained while it held them. Now it takes every log that ever had a ledger.

## A run

[The recipe](../../../docs/reference/torture.md#on-real-machines), from the release archive with TLS, at 200,000 events a second
from 600 sources. All nodes ran on one busy machine, so the times are only a sketch.

| | |
|---|---|
| Logs moved by going from 3 nodes to 6, and back | 8 and 9 of 17 |
| Draining three nodes at once, with 62 copies of segments | 13 s, most of it waiting for results, after which logs move |
| Acknowledged events found in the replay | all 26,562,078 |
| Partial windows | none of 15; the latest result came 0.97 s after its window |
| Slowest receipt | 0.46 s; 1.9 s in the run with the refused roll-overs, which also had a node under `strace` |
