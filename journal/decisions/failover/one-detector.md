# One failure detector

Status: in force. An owner is judged against its standby, and the voters' leader owns no logs. Later: among many nodes [the owner states its delays](owners-state-their-delays.md).

## The problem

By version 0.2, each run that went wrong had added a rule to failover. An outside count found 37 mechanisms and 11 failure detectors, and nine of
the mechanisms could be switched off together without any simulated scenario failing. The rules also did harm. With two slow disks, owners called
themselves stuck, standbys took their logs, and then needed the same disks to fence them: one group changed owner five times in 22 s.

The rules had one thing in common. Each compared something with a fixed number, and the next rule said when that number should not apply: when the
machine is full, when several owners struggle, when the standby's own link is poor, when the standby's own ticks are late.

## The options

- **Tune the existing rules to a shorter timeout.** [A prototype](trials.md) did so, with a standby that followed the log and a fixed 200 ms. On 8-core VMs it gave 0.44 s
  through a fault. On 4-core VMs its worst case was 4.6 s against 3.3, and it took ten logs from healthy nodes in twelve faults.
- **An accrual detector**, which learns each owner's delays. Version 0.2's `Patience` was one. It grew more patient with an owner behind a failing link, which
  needed a further detector (`OwnLink`) to correct it. Not built again.
- **Two live owners for each group.** It needs no detector, but is about 3,000 lines of our own protocol. Not built.
- **Judge the owner against the standby.** Chosen. A takeover helps only if the taker would do better, so that is the one question to ask.

The detector compares two pairs of like things: the owner's silence with the delay after which the standby hears from anybody, and the owner's stall
with the standby's own. [The page on failover](../../../docs/design/failover.md) describes it. A paused standby, a cut-off one, an overloaded cluster and
storage that is down for all are then one case, in which the standby is no better off.

## What went, and what became of the failure that had led to it

| Rule of 0.2 | Why it was there | Now |
|---|---|---|
| Silence counted in ticks; patience from the standby's late ticks | A node woke from a pause and blamed everyone. | Its own delay covers that. `aPauseOfAllMachinesMovesNoLog` |
| A witness must confirm the silence | A cut-off node seized logs. | The same. `aNodeThatReachesOnlyTheStoresDoesNotFightForLogs` |
| Patience from the owner's delays, and `OwnLink` | The second undid the first. | A slow reply counts as lag. `TortureIT`, with slow and lossy links |
| "It does not seal" | An owner answered, but its group stood still. | A late loop is a stall. `anOwnerWhoseGroupsHang...` |
| "It is stuck", for slow appends and slow recoveries | An owner's way to storage was slow. | Only a delay that all members of a segment show is a stall. `twoSlowDisksMoveNoLog` |
| "It cannot keep up", surplus logs, `Room`, reluctance, "alone", `canRescue` | The first spread overload, and the others held it back. | Overload moves no log. `OverloadScenariosTest` |
| Standbys tell the owner that they are unfit | An unfit first standby cost 0.6 s. | The node announces it, and is planned last. `aColdNodeGetsNoLog...` |
| Turns begin again after an election | The wrong standby won. | The voters' leader owns no logs. `theFailureOfTheVotersLeader...` |
| A deposed owner's marks are ignored | They replaced its successor's. | Replies are kept for each node, so that cannot happen. |

One thing is worse. A group that is too much for its machine used to move after 3 s of refusals. It now waits for the `Weigher`, which takes 10 to 20 s.

## ZooKeeper off the path

A failure of the voters' leader needed an election of about a second, and only then a takeover. There are two ways to part them.

- **The leader's machine owns no logs.** Built, in about 30 lines. It idles a fifth of a cluster of five, though that machine still stores, stands by, and gets logs while another is down.
- **Record the succession beforehand,** so that a takeover needs no ZooKeeper. Not built here. [An earlier trial](trials.md#can-a-design-do-without-takeovers) took 11 to 17 ms on real bookies, but it changes the
  recovery protocol, which is what keeps data safe.

So this trade-off was decided on paper, and clusters of three or four machines still pay for both steps.

## How warm the standby is

A standby can begin to replay when it suspects the owner (`early`), or follow the log all the time (`follow`). Both ran on five 4-core VMs with TLS, at the
reference load, through twelve faults 30 s apart and within 0.25 s of a window's end. This is one run of each, with an early form of this detector, and from
before windows closed on watermarks, so a healthy result still took 0.58 to 0.70 s.

| | `early` | `follow` |
|---|--:|--:|
| Freshness through a power cut, ms | 659\*, 843, 1,374, 1,412 | 609\*, 1,058, 1,212, 1,629 |
| Through a pause | 1,121, 1,316, 1,538, 1,581 | 1,462, 1,479, 1,581, 1,588 |
| Through a partition | 616\*, 679\*, 1,008, 1,083 | 620\*, 891\*, 1,003, 1,072 |
| The worst window's redated share | 0.66% | 0.49% |
| Server cores | 2.84 | 3.38 |

\* The machine led the voters, and so owned no logs.

Neither run had a partial result, or took a log from a healthy node. Following cost 19% more CPU and was no fresher, so `early` is the default. Both remain,
as the setting `standby`. Most of the time went to detection (0.4 s) and to the grace that a new owner then still gave again (0.45 to 0.6 s).
The recovery took 33 to 120 ms, but often 200 to 460 ms. Now that the second grace is gone, recovery is a larger share of the whole, and the comparison has not been repeated.
A standby that follows only the sessions, or that is sent the owner's summaries, was not built.

## Before and after

| | 0.2.0 (`d9f0381`) | Before this design (`289bbf4`) | With it (`181a099`) |
|---|--:|--:|--:|
| Lines of `takeover/` | 1,445 | 1,465 | 1,155 |
| Lines of `placement/` | 775 | 778 | 747 |
| Lines of the server's main code | 26,543 | 32,727 | 35,406 |
| Named timings in `takeover/` and `placement/` | 37 | 37 | 5 |
| Named timings in the server and the client | 216 | 232 | 218 |
| Rules of failover | 37 | not counted | 27 |
| Failure detectors | 11 | not counted | 1 |

Lines include comments and blank ones. A named timing is a constant that is a `Duration`, or whose name ends in a unit of time. For a commit and a folder, such as `server/src/main/java`:

```
git grep -h '' COMMIT -- FOLDER | wc -l
git grep -E 'static final (Duration \w+|\w+ \w+_(MS|MICROS|NANOS|SECONDS)) =' COMMIT -- FOLDER | wc -l
```

That misses timings which are computed or have no name. In particular, `FailoverSettings` holds the one timeout and four that follow from it, so ten is the fairer figure for today's failover.
The rules of 0.2.0 are the outside count of its mechanisms, and today's are the rows of `FailoverRulesTest`. Those are different methods, so the two figures compare only roughly.

Five more rules were added after that commit, each for a fault that a review found. So there are now 32, and the two packages have 1,957 lines.
That is how the old design grew, too. The two limits of 12 s on a recovery, one for failures and one for a thread that hangs, should become one measure of its progress.

The timings of failover fell by about three quarters, but its lines by only 15%, where we had hoped for half. The server as a whole grew, since the same commits also brought
watermarks, fair shares and the savings in CPU.

## The client

A client now leaves a silent node after 400 ms, not 600, which is when the standby claims the log. It turns to any other node, which holds its batches until there is a new owner.
Telling it the standby, or keeping a second connection open, was not built: the first needs a new reply format, and the second doubles the connections.
It keeps up to three tries open, and stops looking as soon as its own node answers again. We measured these changes only together with the detector.

## On real machines

[The benchmarks](../../measurements/version-0-3-on-real-machines.md) have the runs. On five 4-core VMs with room to spare, nine pauses delayed a result by at most 1.2 s and eight power cuts by up to 3.2 s,
where 0.2 took 1.4 to 3.3 s. A rolling restart cost 0.5 s.

**On full machines the new detector is worse than the old rules.** It took logs from live nodes in every cold start on 2-core VMs, where 0.2.0 took at most one, and 16 times after
two power cuts of all. Most of those owners had been silent for just over 400 ms. I had assumed that a standby's own delays would show whenever an owner's do. They do in a steady
overload, but not in its first second, and not when the machines stall at different moments. The next thing to try is the owner's own recent delays as a second measure, which 0.2 had and I removed.

## What went wrong

- **A new owner lost its log 21 ms after claiming it.** Its standby had last heard that node before it restarted, and held the silence against the new epoch. A
  claim now counts as a sign of life.
- **I first let probes alone judge the way to storage.** That misses a path which carries small packets and no large ones, as the simulation's slow logs do. An entry
  that not even the quickest member answers now counts too.
- **"Never take a log from an owner that is recovering" is too strong.** On such a path a recovery fails for ever. After 12 s of failures the log now moves, even
  though the cause may be one that the taker shares.
- **Once folds took time in the simulation, the results log went round for good.** A publisher with a backlog took a second to decode replies, asked again for
  what was still in its queue, and so called itself hindered; the next publisher began from nothing. A reply now counts when it arrives, and empty ones need no thread.
- **A standby remembered its own pause at full length.** After a pause of all nodes for 3 s, an owner that then lost its storage kept its logs for 12 s.
  A long delay now excuses the owner only until it ends.
- **Takeovers became quick enough to be followed by a second round of counting,** which made a late window later. That round must now end 280 ms after the grace, not 450.
  We did not measure how often this cuts it short on slow machines.
- **A receipt ended the client's search for another node, even when one old batch was stuck.** The client then dialled 426 times in a minute.

## The rules in 0.6

A `Standby` is `WATCHING`, `PREPARING`, `CLAIMING` or `URGING`, and watches again if the owner catches up. Once urged, the first bears only the timeout.
A standby that could not fence the log, or whose compute threads hang, waits 12 seconds longer. One that lacks the memory waits for the owner's session to expire.
A standby also catches up when the publisher asks it for a part that the owner is late with.

After a restart of all, a node that meets a crowd of senders leaves them in its listener's queue until all groups serve, for at most three seconds after it has joined and ten after its start (`Opening`).

If a machine's partners are down, the next machines on the ring stand in, as they do for standbys with [a limit](../../../docs/design/failover.md#a-late-owner). With only two zones, standbys also come from the nearest four machines of the other zone. ([Why](../storage/copy-sets.md))

The shorter patience for a result that is due needs windows of ten timeouts or more, at most ten nodes, an owner whose recent replies all came within 100 ms, and most of the panel to have answered that round. A node that reaches ZooKeeper through the silent one looks for another voter at once.
Heartbeats are padded beyond 1,500 bytes, so a link that loses only full packets counts as cut.

A standby's patience follows the last 12 seconds:

| If | The standby |
|---|---|
| It does not hear most of a *panel* of five nodes, the same for all | counts no silence, so only one side of a split network takes logs |
| It has heard from the cluster late, or other nodes have replied slowly | bears four times that delay |
| It has stalled itself, or most owners have | excuses a stall of four times that length |
| Its processors are 95% busy | bears 1.2 s of silence, and after two seconds of that a stall of 3.2 s |
| It has stood still for over 800 ms | measures the lag from when it woke |
| The owner's session with ZooKeeper has expired | needs no panel, and bears only the timeout |
| The log's last owner could not open it either, or all nodes have just started | gives the owner 12 seconds |

Each node announces its `Availability` in ZooKeeper, and `Placement` plans by that.

| Availability | Means | Effect |
|---|---|---|
| `READY` | Nothing is amiss. | It gets its share. |
| `LEADING` | It leads the ZooKeeper voters, whether or not it is ready. | With five or more machines up, its machine hands its logs to others. It still stands by, but not first, since it has never run an owner's code. |
| `UNREADY` | It has just started and its code is cold, it has a limit, or its compute threads hang. | It keeps the logs that it has, and stands by last if two other standbys are ready. It declines offers, unless the owner is going away or its limit has risen. |
| `LEAVING` | It is shutting down. | It offers its logs at once. |
