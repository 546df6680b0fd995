# When one owner is late

Status: partly overturned. The publisher asks its standby for the part. Later: A slow node [no longer takes its logs back](../ingest/overload.md).

## The problem

One node was let run for 5 ms in every 50, starting two seconds before a window's end. Its groups kept
saving, slowly, and it answered every ping. The window took 3.7 s: each seal waited behind the
group's backlog, each fold took ten times as long, and the logs moved only 5.4 s after the slowness began.
A node whose folding threads hung was never noticed at all.

## The options

- **Judge owners more harshly.** But a slow owner and a busy cluster look the same from one ping, and a
  needless takeover adds to the load.
- **Let the publisher judge.** It alone sees all groups side by side. If half have delivered and one
  has not after twice that time and 0.2 s, the fault is that one's, whatever its cause. When all are
  slow, nothing happens.

The publisher's verdict should not move a log by itself, or a node that had merely just started would
lose its groups. Once a seal is durable, anyone can make the part. So the publisher asks the first
standby (`Hedge`), which [replays](../failover/standbys.md) as far as the seal and folds. The first part to arrive
counts, and the shard sets keep the other out. Nothing moves, and a wrong guess costs one replay.

If the standby reaches the log's end and finds no seal, twice, while the owner answers promptly, it takes
the log. It has replayed by then, so that is quick.

## Results

Five 4-core VMs at the reference load, one run each, with the slowness starting within two seconds of
a close. These runs were for finding causes, and their answers were not checked.

| | Worst window of each episode, s |
|---|---|
| Before | 3.7 |
| A standby makes the part | 1.8, 4.0; 3.0 with the publisher on the slow node |
| … and takes a log that is not sealed | 2.0, 2.7, 1.9, 2.2 |

[The final runs](../../measurements/version-0-2-on-real-machines.md) are checked. In the simulation, a node whose folds never end
now delays no result beyond 1.5 s, and no log moves.

## What went wrong

The first rule counted any two replays that found no seal. Over a link that delays replies by seconds,
those went by old marks, and a healthy owner lost its log; the simulation's bad-link scenario caught it.
Now only a ping that was answered within two ticks counts. In 360 seeds of that scenario, no log moves.

## What is left

A slow publisher is not hedged, and the root's fold is then slow too. A node that is still slow takes
logs back ten seconds after it lost them, since without any it looks fit; it then loses them again.
In the checked runs, that moved up to a million events of each episode to the next window. [Both were taken up later](../ingest/overload.md).
