# The slowest machine set the limit

Status: overturned. The slowest set the limit, so busy machines got a handicap. Later: A node [gives logs away when it is late](late-owners.md).

## The problem

Five machines held 12 to 16 million events a second, so I expected 40 to hold 100 million. They did not
hold 24: results came after 3 s ([the run](../../../docs/benchmarks/scaling/rate-40-even.json)). I looked for something that
grew with the cluster, and found nothing. Every machine had three groups and 1,500 sources, and for that same work its node
needed between 0.6 and 1.8 cores. The machines as a whole were three quarters busy, and four were full.

A window waits for all groups. With even shares, the rate of a cluster is that of its slowest machine times
their number, and the slowest of 40 is slower than the slowest of 5.

## The options

- **A capacity in each node's configuration.** These machines were nominally the same. Not built.
- **Measure each node's CPU for each group, and share out in proportion.** A node also stores others' copies, so
  one that sheds a group looks slower still, and would shed the rest. Not built.
- **Let takeovers do it,** as they already did: a struggling owner lost a log 32 times in that run.
  But balancing gave each one back, and a takeover comes only after seconds of delay.
- **Move one log at a time from a machine that is nearly full to one that is not.** Chosen.

The publisher's node already asked the owners for their load every ten seconds. They now add how busy their
machines are. The busiest is paired with the idlest, and each gets a *handicap* of one log, up or
down, which the usual balancing then evens out. It is the machine's CPU and not the process's, because the network
took more than the node did. Nothing moves unless a machine is 68% busy for two rounds and another has 15 points less.
Those two numbers are guesses that were tried on these machines only, where full means about 82%.

## The result

The same 40 machines, [with handicaps](../../../docs/benchmarks/scaling/rate-40.json). This run also had longer to warm up, so
not all of the gain is theirs.

| | Even shares | Handicaps |
|---|--:|--:|
| Busiest machine at 40 M/s, cores of 3.3 | 3.2 to 3.3 | 2.9 to 3.0 |
| Results at 40 M/s | 2.8 s | 1.0 to 1.1 s |
| The result that closed as the rate jumped to 64 M/s | 4.3 s | 8.0 s |
| Receipts at 40 M/s, p99 | 1.1 to 1.4 s | 130 to 170 ms |
| At 64 M/s | overloaded | overloaded |

Each machine among 40 still carries well under half of what it does among five. A log is a third of a machine's
share, which is coarse, and a sudden rise is over before anything moves. Once two machines are full, the
takeovers that follow spread the overload instead of ending it. That was [mended next](../ingest/overload.md).

## Measured again

With those rules and five groups a machine, 40 new VMs [held 74 M/s](../../measurements/runs-on-many-machines.md#the-highest-rate). I had blamed part of the gap on comparing different
machines, so this time the fives were the same 40, all running at once. That guess was wrong, or at least not enough: all eight held 3 M/s a machine,
where my steps ended, against 1.86 among 40. I had taken the top step from the earlier runs, so the fives' limit is not known, and 62% is only a ceiling.

A node needs no more CPU among 40, but its machine needs a third of a core more, outside the process. The busiest node had 6,300 packets a second, against 4,300 and 4,500 in
the two clusters of five that I compared. Presumably a burst of entries goes to more storage nodes, and so shares fewer packets. Keeping a node's copies to a few fixed
partners should bring that back. It is not built.

## Checking a billion events a window

The recorder replayed each window as it was published, and every part replayed the first and last few. At these
rates that would have doubled the servers' work. So the parts now start at one agreed second, which lets them
share out all windows, and replay after the load. One machine needs a few minutes for a window of a billion events.
A tally at the senders would be quicker, but would not show that the events are in the log.

A first staircase ran for so long that it filled the disks, and is not reported.
