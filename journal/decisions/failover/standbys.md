# When a standby replays

Status: overturned. The first standby now [follows the log](follow-by-default.md). Before that it began at 0.3 s of silence, and [One detector](one-detector.md) replaced the other rules.

## The problem

A machine that failed at a window's close delayed its result by about 2.5 s, and by 6.3 s at worst.
[The first look](takeover.md#how-long-a-takeover-takes) blamed the replay of ten seconds of log, which
is only 0.2 to 0.6 s of CPU but ran just when 1,200 clients were reconnecting.

## The options

- **Replay** once the log is taken. It costs nothing while all is well.
- **Follow** the log all the time. Every event is then summarised twice.
- **Early:** begin at 0.3 s of silence, and go on if the takeover comes. The standby is idle then
  anyway, waiting to be sure, and the clients have not begun to move. A false alarm costs one replay.
- On paper only: the owner ships its half-built summaries every few seconds. That is cheaper than
  following, but needs a second, exact wire form of every table, and leaves the replay's code cold.

One class does all three (`Follower`). It reads only what the owner has called durable. The owner's
answer to each ping carries a *mark*: how far, and in which segment. With that a standby can read
without asking the voters, who may be electing a leader at that very moment.

Five 4-core VMs at the reference load, restarted with each setting in turn, three times. Each run
paused three nodes at the close, one of them the metadata leader; the three settings met the same faults.
The code was that of `b1461b1`, as applied to `9bb8658`. The hosts were busy with other work, so these are slower than [the final runs](../../measurements/version-0-2-on-real-machines.md).

| | Freshness of the nine windows, s | Median | Threads that fold and replay, cores |
|---|---|--:|--:|
| Replay | 2.52 3.09 3.04 0.63 2.65 2.32 2.05 2.44 2.79 | 2.52 | 0.65 |
| Early | 2.10 2.34 2.60 0.72 2.42 1.86 2.09 2.24 2.12 | 2.12 | 0.67 |
| Follow | 1.67 2.37 1.76 0.76 2.17 1.43 2.19 2.80 3.01 | 2.17 | 1.02 |

The CPU column is for all five nodes, and includes serving the checker's replay. In the fourth fault
the node had already delivered. No check failed, but the checker started late and missed two windows.

**Early is the default.** Following won its first six faults by about 0.4 s and lost the last three. It
costs a tenth more CPU all day, which is the scarce thing on a busy machine. It stays as `standby = "follow"`.

## What else the logs showed

The replay was less than half of it. The first run with an early replay still took 1.7 to 5.0 s. Once
the publisher logged when each part arrived, four more causes stood out.

- **The wrong standby won.** While the voters elected, every standby's turn came and went, and the first
  to reconnect claimed the log, having replayed nothing. Later standbys now count their turn from when
  the voters are back. Ranks also shifted with each claim, and now stand once the owner is silent.
- **An unfit first standby cost 0.6 s,** since the second could not know that it would pass. Standbys now
  tell the owner, who tells the rest, and the unfit go last.
- **The publisher asked a dead node the way.** When it had itself taken a group over, every fourth
  request went by a detour *instead of* to itself, and the detour could be the dead node. Each time cost
  0.8 s. It now asks both. This may be the unexplained 5.9 s of the [fault runs](../../measurements/first-fault-runs.md), where the
  new publisher had also taken groups; my guess had been a stale view. That run was not repeated.
- **The grace was given twice.** A new owner waited the full 0.5 s even if the old one had served for
  0.45 s of it. The log's last entries show how long it served, and only the rest is owed.

With these, eight pauses took 1.7 to 2.7 s (the first two fixes), and then four took 1.7 to 2.1 s.

## What went wrong

- **An early replay on a saturated machine feeds the overload** that made the owner look silent. On 2-core
  VMs it took a third of a core on each node. A standby whose own ticks are late no longer starts one.
- **Patience could grow to 4.8 s for one slow owner,** which failed a simulated scenario by 48 ms. A
  standby now grants an owner at most 0.9 s more than it would need itself. Over 300 seeds with one
  slow node, the worst window's p90 fell from 5.1 to 3.7 s, and its maximum from 6.3 to 5.8 s.

## What is left

Detection takes 0.65 s, and an election among the voters 0.85 to 1.1 s. A failure half a second after a
window's end therefore cannot be mended before about 1.4 s, or 1.9 s if it takes the voters' leader.

The rest is cold code. Sampling each thread four times a second through a slow takeover showed the JIT compiler at
0.6 to 1.2 cores for two seconds, the replay at 0.1 to 0.55, and the host stealing up to half a core. No
collection on any node lasted over 60 ms. The worst of the final 32 faults met a standby that had just restarted.
The rehearsal at start does not read a log or replay one, and should.
