# A slow disk is left by changing a segment's members

Status: in force. The writer compares each with the fastest, and rolls over to others. The log keeps its owner.

## The problem

On five VMs, two disks were capped at 20 operations a second. Three segments in ten have both of them as members, so their entries waited for a
slow disk. Standbys took that for a fault of the owner, and one group changed hands five times in 22 s. A takeover cannot help here: it must write
the last entries back to the same slow disks. Results were partial and up to 8.1 s late, with every node up.

The writer could already roll over to better members. But it called a member slow only when that was 8 MB behind what was durable,
and with two slow members nothing is durable without one of them.

## The options

| Rule | Verdict |
|---|---|
| A member is slow if a sync takes longer than a fixed time | Not built. When all disks or the writer itself are slow, it blames everyone, and logs roll over to no purpose. |
| Each bookie reports its own sync times | Not built. It needs a new field and a fresh probe, and a disk that has stalled has no new time to report. |
| **A member is slow if it is 200 ms behind the fastest member, and still answers probes** | Chosen. It needs only what the writer knows. The mark lasts ten seconds, and all of the node's logs heed it. |

A member that answers no probes is not marked. One silent member holds nothing up, and rolling over at once would add writes to the metadata in the middle of a failover.

## What we saw

`StorageScenariosTest.twoSlowDisksOfFiveAreLeftAndNoLogChangesHands` slows two of five disks for 30 s, to syncs of up to 0.9 s or up to 4 s.
It demands complete results within 1.5 s, and no takeover.

| | Seeds that failed |
|---|--:|
| Before | 9 of 10 |
| With the mark | 2 of 10 |
| With the mark, and an opening that gives up on slow members | 0 of 200 |

The two failures were logs that had just begun to roll over to both slow disks. They waited up to three seconds for that ledger's marker, and could not begin
a better roll-over meanwhile. My first guess, to check the members once the marker was durable, came too late for the same reason.
Now the opening fails as soon as it has no fit quorum and a better choice exists. A marker thus also tests a disk whose mark has run out, before any entry depends on it.

## It is not enough when the slow disks also hold most voters

On five 4-core VMs at the reference load, we capped the disks of two nodes at 20 operations a second for 15 s. Those two were also two of the three voters.
The worst results of three tries came after 10.6 s (partial), 15.8 s and 8.1 s, with 6, 4 and 13 takeovers. That run still had the old rules for takeovers.
We have no run on real machines in which the slow disks spare the voters.

A roll-over writes to the metadata twice. It first advances the counter of ledger ids, for which all nodes then compete at once, and only one wins in each round.
In the simulation, with a temporary delay on the metadata's writes, this is how long it took until no open segment had both slow disks (18 seeds in which one had them):

| A write to the metadata takes | Shortest | Median | Longest |
|---|--:|--:|--:|
| No extra time | 0.3 s | 0.45 s | 0.55 s |
| 0.75 to 1.5 s | 4.5 s | 9.0 s | 15.3 s |

The remedy would be for each writer to take its next id in advance, which leaves one write with no competition. We have not built it. A storage node that
starts bars every roll-over whose id is taken and not recorded, so each start would then write all manifests, and void all of those ids.

## What is left

- If a log's owner dies in the half second before it has left two members whose syncs take over four seconds, its recovery times out until one of them is faster.
- With three storage nodes there is no better choice, and two slow disks set the pace.
