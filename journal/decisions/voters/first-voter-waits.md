# A restored first voter waits for another machine

Status: in force. A single voter that starts again serves only once a storage node on another machine knows of no other voter, and one voter becomes three only once every storage member has noted it. Later: it also [asks before each transaction](single-voter-asks-before-each-write.md).

## The problem

A first voter that was restored from before the cluster grew [served the past](../../bugs/0.6/voters/first-voter-serves-past.md) after 2.5 s, unless a node that knew better had reached it.
That takes one old disk, and so lies inside the faults that Magpie must survive. We had argued that no fix exists, because a lone voter must resume after a power cut.
An outside review of 0.5.0 found the flaw: a receipt needs two machines, so a lone voter can save nothing, and waiting costs no receipt.

## The design

A storage node that cannot reach the metadata reports to the first voter once a second: how many seats it knows of, and how many are on its disk (`StorageRollCall`).

- A single voter waits for a report of one seat from a storage member on another machine. If it knows no such member, any storage node on another machine will do.
- The first voter of a cluster that has just become three waits until every such member reports three seats on its disk. The two added voters are empty, and cannot serve without it.
- A node with `copies = 1` cannot grow, and does not wait. Nor does a first start.

## The options

| Option | Outcome |
|---|---|
| The voter asks the members that it knows, as the review's proof did | Early measurement, on three real nodes: the restored voter answered 503, and a plain restart took 10 s with and without it. But a voter that knows no member served at once, and one whose members had all moved would wait for ever. It stays only for members of 0.5, which send no report. |
| Any call from another node ends the wait | A node without storage may have missed the growth, and the existing calls do not say who calls. |
| The voter tells the members of the growth | A restore drill that grows would tell the real members. A drill's nodes call only the drill's voter. |
| The members note the growth in `latest-voters` | By reading: a member could then join before the metadata lists three seats, take that for the past, and exit. The file `voters` has no such effect. |
| **The storage nodes report** | Chosen. It costs one small message. |

Two drafts were wrong, and both were found by reading. The first waited after the voter had begun to answer for its database. A single voter then calls itself proven, so a member would have taken its one seat for the truth, and confirmed it.
The second counted a node on the voter's own machine, which is restored together with it.

## What it gains and costs

Three real nodes shared four cores of a busy machine, and two of them ran 0.5.0. We restarted the only voter with each release in turn:

| The voter | Seconds until its first receipt |
|---|---|
| 0.5.0, with its timer | 6.1, 5.2, 5.2 |
| Now | 4.0, 4.2, 4.3 |

We then grew three nodes of this release from one voter to three, stopped all, and started the first from its old folder. After 20 s it still answered 503, and `status` named the two nodes that could confirm it.

- A single voter serves no metadata while all other storage machines are down.
- Growth from one voter waits for a storage member that is gone for good, until an empty node takes its id.
- Growth from one voter is refused until the upgrade from 0.5 is finalized.
- A member that has been down ever since a growth under 0.5 has not noted it, and can confirm a restored voter. Any other node then stops that voter, as before.

The timer stays for three or more voters that all start, where it gives other nodes time to tell of [successors](superseded-voters.md).

## Tests

`SeatGrowthTest`. Its `aFirstVoterThatNobodyReachesDoesNotServeThePast` was expected to fail, and passes now.
The new cases failed with the two waits removed. Each of these, when taken out, also failed its own case: the other machine, the known members, the question to members of 0.5, the saving of grown seats, and the exception for a second growth.
