# Who takes over, and when

Status: partly overturned. A standby, after 0.6 s of silence that a witness confirms. Later: It now [replays before it claims](standbys.md), and the clock has [new rules](../time/time.md).

## The problem

A result should be complete within 3 s of its window's end even if a machine dies at that moment.
In early measurements ZooKeeper sessions under 4 s expired falsely, so they cannot be the detector.

## Decisions

**One way to move a log.** A failure, a rebalance and a clean shutdown are all a claim followed by
fencing. A cooperative hand-over would stall less, but it would be a second protocol, and the one
that matters would run rarely.

**Standbys are computed, not stored.** Only owners are in the metadata store. The standbys of a log
are the other nodes in a ring that starts at the log's number, so a dead node's logs are shared out.
Standbys ping the owner, so two nodes need not agree on who stands by. Ranking by load was dropped on
paper: each claim would change the ranks for the remaining logs in the middle of a takeover. (That
was a mistake; see the last section.)

**Silence is counted in ticks.** A node that wakes from a pause has heard nothing for seconds. By
the clock it would blame everyone; by its own ticks, no time has passed.

**Witnesses.** With one broken link, each end would take the other's logs, again and again. So a
standby also pings through up to three other nodes, and claims only if one of them reports silence
too. A node that is cut off hears no witness, and so does not claim while the owner has a session.

**A struggling owner says so.** If its appends stay slow or keep failing, its pulse marks the log
as stuck. Only a node that is itself doing well takes a log from an owner that still answers, so
when storage is down for everyone, logs mostly stay where they are.

**Asking for parts, not sending them.** The publisher asks for what it lacks. Had owners pushed,
each would have to know when a new publisher needs a part again; as it is, no node but the publisher
holds any state about a fold, and that state can be lost.

## The storm

The first run on five 2-core VMs showed what the decisions above had missed. With the CPUs saturated,
each node logged dozens of takeovers in two minutes, and no window was complete. The penalty for
losing a log did not help, because it only delayed the next wrong verdict by 0.6 s.

The wrong guess was that witnesses would stop this. Under overload the witnesses time out too.

Three changes, made together, took the count to zero in the same test:

- Messages between nodes got threads of their own, and forwarding left the loop that answers pings.
- Patience is four times the longest delay lately seen to *end*: a round trip to that owner, or the
  standby's own late tick. Overload announces itself in this way and a dead machine does not, so a
  healthy cluster still reacts in 0.6 s.
- A log is taken from an owner that still answers only by a node whose own ticks and appends have
  been prompt for five seconds.

The price: a node that dies while the machines are saturated is given up after as much as 4.8 s.

## The clock

The median of the voters' clocks survives one wrong clock, but two that jump together would seal
the future, which cannot be undone. So the agreed time runs on elapsed time; a majority near it may
correct it, a voter that has kept it passes it to a node that starts, and only
unanimous clocks may make it leap.

## How long a takeover takes

A machine that fails at a window's close leaves ten seconds of log, 54 MB for each group before
compression, to be replayed before the result can be made. These are single runs at the reference
load on five 4-core VMs of uneven speed, each with its own seed, so only large differences count.

| Design | Faults at the close | Freshness of those windows |
|---|---|---|
| Replay from whichever copy, then save | 6: power cuts, pauses, partitions | 2.2 to 3.7 s |
| The first standby holds a copy | 5 of the same | 2.5 to 3.9 s |
| As that, but save at once and replay alongside | 8 pauses in two runs | 2.0 to 8.8 s, six of them above 4 s |

**The wrong guess was the network.** Giving the first standby a copy made no difference that these
runs could show. Timers then showed why: the replay is 0.2 to 0.6 s of CPU, and the rest is waiting
for a core, while 1,200 clients reconnect and the JIT compiles paths that have never run. The copy
stays, since it costs nothing and spares the network 54 MB a group at the worst moment.

**Saving first was worse.** With a checkpoint of the sessions every half second, a new owner could
save after a short replay and rebuild the summaries in the background (commit `b9a9bd5`, undone by
`6b8fb0d`). In one pair of runs, the p99 of receipts fell from 0.4–0.7 s to 0.35–0.37 s. But the
replay then competed with the senders' backlog: on the slowest VM, 0.6 s of CPU took 4.7 s. Freshness
matters more than receipts, so the replay goes first.

**Standbys by the log's number did not stay spread.** That only works while logs are dealt out in
turn. After a few moves one node held groups 1, 5, 9 and 13, and one standby got all four replays.
Standbys are now ranked by load within each owner's logs. The fear of ranks shifting in mid-takeover
was mostly unfounded: a claim that follows the order leaves the order of the rest as it was.

What came next is in [standbys.md](standbys.md) and [late-parts.md](../results/late-parts.md).
