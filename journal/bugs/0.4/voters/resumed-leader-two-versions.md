# A leader that was resumed from a snapshot served without committed writes

Status: fixed.

## How it showed

A review of the quorums put a leader's disk back, added the writes that it would log alone after a resume, and started all voters. That voter then served without 2 or 20 committed writes, among three, four and five voters.
That disk was forged, so we tried a real resume of 0.3.0 (3c945623), with CRIU in the place of a hypervisor:

1. Three real nodes run. All are stopped with SIGSTOP while CRIU saves the memory of the voters' leader and its folder is copied, since a hypervisor's snapshot ends no term.
2. A client commits 20 writes in the same epoch. The leader is killed, and the others elect a new one.
3. The folder and the memory are put back. For a second, the packets of the resumed leader's quorum port are lost, and five clients connect to it.

It logged their sessions at positions that were committed, found that it had no quorum, and followed the new leader, which sent it only what came after its last position. **It then served without 3 of the 20 writes.** ZooKeeper logged a mismatch of digests and went on. No second fault was needed.

| Voters | Clients that connect | Writes that the resumed voter lacked in 0.3.0 | With the fix |
|---|---|---|---|
| 3 | 5 | 3 | 0 |
| 5 | 5 | 2 | not run |
| 5 | 60 | 0 | 0 |

Each figure is of one run. With 60, its log presumably ran past the others', so that it got a whole snapshot. With the fix it moved its files aside both times, and served again within five seconds.

What did not work:

- Debian's CRIU 3.17.1 does not know the vDSO of Linux 6.18, and conda-forge has none. A build of its 4.3 line did.
- With `--tcp-close`, one run lost nothing. Presumably the resumed leader saw at once that its followers were gone. A hypervisor keeps the sockets, and so does `--tcp-established`.
- With that option, the first process must be left running by the dump, or its connections end, and the old connections must be gone before the restore.

No real hypervisor was tried.

## Cause

ZooKeeper elects and syncs by position, and `History` compared only positions too. Both assume that a leader gives a position to one write. A restart keeps that true, since it begins a new epoch. A resume does not.

## Fix

Voters exchange checksums of their latest writes with every question. [The manual](../../../../docs/design/metadata.md#two-versions-of-the-log) has the rules, and [models/voters.pml](../../../../models/README.md#the-voters) was written for them.

| Option | Verdict |
|---|---|
| A leader logs a write only after a follower has | It keeps a cut-off leader from logging anything, but not one that still reaches a lagging follower. It also puts two syncs in a row. Not built. |
| Compare ZooKeeper's digest of the tree | Every voter has it, even after a snapshot. But it leaves out sessions, and the stray writes of the real resume were sessions. Not built. |
| A checksum of each write's bytes | Built first, and wrong. Reading `DataTree` showed that it changes the parts of a failed transaction as it applies them, and sends those bytes to followers. Sound voters would have differed. |
| A checksum of each write's header and of the tree's digest after it | Chosen. It is the same on every path, and costs no second serialisation. |
| The loser takes a snapshot over its files | Its log may reach beyond that snapshot, and would be replayed at the next start. So it moves its files aside, as a damaged voter does. |
| The version of most voters wins | Not enough. If two of five lag and one is lost, one follower stands against the leader. So the leader of the epoch yields to any one voter, since only its going back makes two versions. |

Two more gaps showed on the way. A follower that gets a snapshot logs none of its writes, so the snapshot now brings the last checksums along. And a voter that was catching up could yield to the losing version, since its log was ahead of its epoch.

Among five voters, a bare quorum now waits half a second for a fourth voter, and yields if that one is ahead. So a resumed machine is outvoted whenever four voters take part, whatever it and the witnesses believe.

## Cost

A voter keeps 4,096 checksums, and an answer carries up to three. Each start reads the newest logs once more. An election with two of five voters away takes half a second longer. None of this was measured.

An epoch that 0.3.0 began does not say who led it. If it has two versions, nobody yields before an election: four voters that agree go on, and fewer wait.

## Test

`ResumedLeaderTest`, with real voters and a forged disk. Nine of its ten cases fail on 3c945623, eight of them with lost writes. `LogVersionsTest`, and in `GuardTest` `aBareQuorumOfFiveYieldsToAVoterThatIsAhead` and `aLeaderIsNotFollowedWhileItLacksAWriteThatItHasSentUs`.
The run with CRIU is not part of CI.
