# Voters that return with an old disk

Status: in force. An election needs one more promise while a voter is unproven.

## The problem

Early measurements lost 100 entries when a voter with an old or empty disk met one that merely
lagged. We wrote that down as a test before anything else (`OldDiskTest.stockZooKeeperLoses…`): two of
three stock servers acknowledge 100 writes, all stop, one gets its disk from before the writes, and it
starts beside the third. They elect a leader, and all 100 are gone.

Our metadata says which ledgers make up a log and who may write it. Losing it loses saved events.

## Options

| Option | Verdict |
|---|---|
| `zookeeper.db.autocreate=false` | In early measurements it cured the empty disk, not the old one. |
| A restarted voter only joins a running quorum | Safe, but a cluster that lost power never starts again. |
| A mark on the disk, or a clean-shutdown flag | Goes back in time with the disk. |
| Check the election's outcome against other voters' positions | Our first design. Not enough; see below. |
| Need one more promise while a voter is unproven | Chosen. |

## Why the first design was dropped

It had a restarted voter hear the positions of n − q + 1 others, and refuse a leader behind any of
them. That stops the scenario above. Reading ZooKeeper's source, we found three holes on paper:

- A position is a reading, not a promise. With five voters, a witness can report it and then
  acknowledge a write for the old leader, who still counts the bad voter's acknowledgement from before
  its restart.
- The bad voter forgets `acceptedEpoch` too, so two leaders can get the same epoch. Positions do not
  show that.
- The hooks we meant to use do not work. If `makeFollower` throws, ZooKeeper's main loop calls
  `shutdown` on a null follower, and its thread ends.

We then tried holding back the sync instead, which is too late. A leader records its epoch as current
as soon as discovery ends, and elections compare epochs first. A stale leader that got that far would
beat the good copy in the next election, without ever having served.

## The choice

The guard sits inside discovery, ZooKeeper's own round of promises. The leader withholds its own
acknowledgement until a quorum of proven voters, or a quorum plus one, has promised. That is one rule,
and safety follows from ZooKeeper's usual argument. [docs/design/metadata.md](../../../docs/design/metadata.md) gives it.
It adds two round trips to an election. Its price is that a cold start needs 3 of 3, or 4 of 5.

It needs some help to make progress. A voter does not start electing until enough others are up. A
leader that is opposed by a voter further ahead sits out for a second, so that the same pair cannot
elect it again at once. And a leader ends its term when a voter turns up with a higher accepted
epoch: stock ZooKeeper leaves that voter outside until the next election, and we would miss it then.

## Other things we found

- **A hole at the end of an epoch passes unnoticed.** ZooKeeper takes zeros for the end of a log file and goes on with
  the next. The voter then has the latest position without the data. We first took a mismatch of
  ZooKeeper's tree checksum for damage. But in 60 rounds of `ChurnTest`, with a snapshot every 100
  writes, that condemned a disk that nobody had damaged; we suspect snapshots taken during writes. On
  two voters at once it would have stopped the cluster. Now we check that the writes are numbered
  without a gap, and note where each epoch ended. Two drafts of that raised false alarms too, as they
  noted the last write *applied*, not the last *logged*. One made a test lose writes: a false alarm on
  the good copy is a second bad disk. `ChurnTest` now fails on any false alarm.
- **Snapshots and renames are not synced**, not even the first snapshot, without which a server will
  not start. The purge does not sync what it keeps either. A power cut could hit all voters this way at
  once, so we sync them. We found this by reading, not by cutting power.
- **ZooKeeper calls `System.exit`** on several faults. We restart the voter instead.
- Our own mistake: a voter announced its new epoch before the write had finished, and its promise
  after. On a slow disk the leader would have taken that for opposition. Found in review.

## Can the tests fail?

| Part removed | Result |
|---|---|
| Both rules | `anElectionThatMissesTheGoodCopyComesToNothing` fails both ways round. |
| Every voter starts as proven | 4 of the 5 cases of `votersWaitForTheGoodCopy…` fail. The fifth has a garbled disk, which never opens. |
| The check for holes (when it used the checksum) | `aHoleInTheMiddleOfTheLogIsNoticed` loses writes. |

`ChurnTest` stops and starts voters at random. In one run with every voter proven it still passed, so it
shows that voters always resume rather than that they are safe. The races that real servers cannot be
made to run on cue are scripted in `GuardTest`.
