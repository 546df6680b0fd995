# A takeover, step by step

Status: in force. Each step was shortened by its trace. The goals of 0.6 s at 3 M events/s, 0.7 s at 12 M and 1 s at 20 M are missed in the worst fault, which is mostly the first.

## The problem

[Following](follow-by-default.md) removes the replay, and left results of 0.7 to 1.2 s. The goals are for the worst result when a node falls silent at a window's end.

## The method

Five nodes had two cores each of a 32-core virtual EPYC, with 6,000 sources. At every third close a node was stopped for 5 s, between 100 ms before the end and 20 ms after it.
The first was the publisher, and the second was then killed and restarted. Every answer was checked. The nodes logged [their steps](../../measurements/where-the-time-goes.md).
**Each row below is one run, and the changes were not measured one by one.** A step's gain is read from the traces.

## The steps

Times are ms after the window's end. "Before" is from the traces of 0.5.0 and of the first attempts. "Now" is from the runs at 3 M/s. The clients' times are reckoned from their timers, and were not traced.

| Step | Before | Now | At least | What was changed |
|---|---|---|---|---|
| The silence ends | 335 | 135 to 245 | 185: the next heartbeat, a round through witnesses, and a pause that is borne | While a result is due a standby bears 300 ms, not 400 |
| The claim | 5 to 25 later; **300** if the node reached ZooKeeper through the dead one | 3 to 40 later | 2: one vote | It leaves a suspected voter at once |
| The fence and the new ledger | 50 to 130 later; 300 on the voters' leader | 50 to 90 later | 15: seven votes and two syncs in a row | The idle leader is not first in line |
| The replay | 300 to 900 | 3 to 20 | 5 | Following |
| The clients come | 420 to 510, three quarters by way of another node | from 270, straight to the heir | the claim | 250 ms at a window's end, and a greeting that names the heir |
| The wait for news ends | 150 after serving | 150 after the claim | 20 | It counts from the claim |
| Sealed and summarised | | 10 to 40 later | 10 | A new owner looks every 10 ms |
| Gathered | 5 to 60 later, or **335** | 5 to 60 later | 5 | A request is not left with the old owner |
| Ranked, with the second round | 13 to 80 | 13 to 15 | 10 | The publisher's standby rehearses |
| Stored and shown | **160** | 15 to 33 | 5: two syncs | No wait for a silent member's spare copy |

The least times are estimates, and add up to about 270 ms.

**The silence.** A timeout of 200 ms everywhere had made clients move twice on full processors. A short one matters only while a result waits, which is a few percent of the time, so it applies only then.
It also needs evidence. Most of the panel must have *answered* the round in which witnesses were asked, and no other process may be filling the standby's processors.
The first version took a panel that had just been asked for one that had answered. Both sides of a split then took logs, which `aSplitOfThePeerNetworkMovesOnlyTheLogsOfOneSideAndThoseOnce` showed.
**It has a price:** on a calm cluster, a pause of 200 to 300 ms at a window's end now costs a node its logs, where it took 300 to 400.
With windows of a second that would hold a third of the time, and `machinesThatStallInTurnsLoseNoLog` lost logs to it. So neither standbys nor clients hurry with windows under 4 s.
The margin of four times the cluster's recent delays stands, so a busy cluster bears more. No log was claimed for a failure more than five seconds from a fault, in the ten runs below: 74 measured windows at 3 to 20 M/s, and their warm-ups.
**On forty real VMs it was wrong at once.** In the first close, two live nodes that were merely busy lost logs after 303 to 340 ms, which began a cascade of moves. Receipts take 200 to 900 ms in a close there.
Loopback had hidden that. So a standby now hurries only among ten nodes or fewer, and only if the owner's own replies of the last 12 s all came within 100 ms. A client hurries only if no receipt of two windows took over 200 ms.
Nor does a standby hurry once the result is a tenth of a window late: in a long backlog one is always due, and a busy publisher lost logs to that in `aPublisherThatStallsInALongBacklogKeepsItsLog`.
A closed connection is no evidence here: the kernel of a stopped process keeps it open, and a dead machine sends nothing.

**The claim.** We expected the death of the voters' leader to be the longest path. It costs nothing among five machines, since the leader owns no logs: the result came after 0.28 s.
The long path was a *follower's* death, for a node without a vote whose session used that follower. The session's own watch takes 100 + 200 + 200 ms, so in one trace a claim of 245 ms was made again at 543.
That cause was inferred from the times and the code. It did not recur in the 16 faults of other nodes than the leader after the change.
With fewer than five machines the leader owns logs, and its failure still waits for an election.

**The heir.** On one-core nodes the leader, which had never run an owner's code, served its group at 889 ms and had its part at 1,556. The other three heirs had theirs by 551.
To put it last took it out of a line of three altogether, and then nobody relieved four owners that all hung. So it is second.

**The clients.** A node that knows a connection's source greets it again, with the group's first standby first in its list. That needs no new field, and older clients are not told.
At 12 M/s the clients' moves in a run fell from 25,097 to 14,308, and their repeated batches from 40,796 to 20,376. A node says after 100 to 150 ms that it holds a batch, where it took 150 to 200.

**The gathering.** The publisher could see a claim before the claimant did. The heir then passed the request on to the dead owner, and sat out the whole wait. The parts were ready at 488 ms, and gathered at 823.
Across a split network, a detour that had reached the owner was followed by another direct try, which left a late part unasked for up to 800 ms. The publisher now keeps a way that has led to the owner.

**The result's append.** The logs of results and summaries write once a window, so they found the dead member only with that entry: 50 ms for the summary and 100 for the result. Probes had known it for long.

**The publisher's standby** makes a result of its own groups' parts a second after each real one, with the baseline from the log. That replaces two replays at each node's start.
It does not keep the baseline: to read it after the fence takes 8 to 30 ms, and the new publisher then still waits for the groups.

## The results

| Code | Rate | Results after the faults, s | Host's wait, CPU-s | Notes |
|---|--:|---|--:|---|
| Without form 6, the session's move and the named heir | 3 M | 0.58, 0.28 (the leader), 0.41 | 1 | |
| The same | 12 M | 2.0, 2.63, 7.1 | 188 | overloaded; 1.3% of a window redated, three marked |
| With form 6 | 12 M | 1.13, 1.25, 2.62 | 14 | |
| The same | 20 M | 1.57, 0.59 | 1 | |
| Also the session's move and the named heir | 12 M | 1.06, 0.68, 1.20 | 112 | |
| The same | 20 M | 0.91, 3.17, 5.02 | 45 | see below; 1.4% redated, four marked |
| The same, in three zones | 3 M | 1.43, 1.36 | 4 | |
| **All changes,** with [late owners](late-owners.md) | 3 M | 0.73, 0.55, 0.52 | 4 or less | |
| The same | 12 M | 1.42, 0.59, 0.83 | 142 | |
| The same | 20 M | 1.27, 1.84, 6.41 | 43 | see below |

Unless a note says so, nothing was redated or marked. No result was partial or wrong.

In the first bad run at 20 M/s, the worst results came *without* a fault: 5.3 and 14.9 s, each in the window after the failed node had got its logs back.
In the last, the third node to fail was the voters' leader, and it had a log: three times in that run a late owner had shed logs. The claim waited a second for the election, and went to a node that was not following.

## What could not be deleted

- **The deadline of a result** (`ResultDeadline`, and the rules around it). Without it, and with late owners handing their logs over, 11 of the 26 scenarios of stutters and slow folds fail, with results of 12 to 15.5 s.
  In most of them all processors are full, so standbys bear each stall.
- **The hedge.** Its scenario demands that no log moves when an owner can seal but not fold. Its pause after a takeover is needed more than before, since a moved log's new standby is not following yet.

## What is left

- **A first fault is slower than later ones,** mostly in the fence: 280 to 460 ms at 12 M/s in the last run, against 50 to 130 for the next two. It is also the publisher's fault in these runs, so cold code and the fifth log cannot be told apart.
- **From serving to the seal takes 100 to 500 ms at 12 M/s, and up to a second at 20 M/s,** and is now the largest step. It is longest on a node that inherits two groups. The optimising compiler takes a fifth to a quarter of the survivors' CPU just then, since a first fault takes branches that it has never seen.
  [Options for that](../../measurements/compilers.md) cost more than they gain.
- **Heirs take their ledgers' ids from one counter,** by compare-and-set, so their fences end one after another. With 48 ms for each call to the voters, a simulated takeover's last fence ended 750 ms after its first. [That was eased later](quick-fence.md).
- **In three zones** a receipt needs every copy, and a ledger leaves a silent member only after a second. That second is the whole difference.
- **The clients for Python and Node** still leave after 400 ms, for any node. They give their connection up when they do, so a false alarm costs them more.
- **Copies for repair do not rest** while a result is due. They took up to 5% of the CPU in the close after a fault's.
