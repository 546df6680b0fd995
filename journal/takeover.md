# Who takes over, and when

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
paper: each claim would change the ranks for the remaining logs in the middle of a takeover.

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
