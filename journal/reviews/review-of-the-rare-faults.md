# Does each rare fault have a fix or a proof, in each deployment?

Status: a review. Most have. Five gaps were found, and one of them is closed.

Someone who wrote none of the proofs read them against the code and the promises, and tried to break them. Only what says so was run.

| Fault | Three machines | Four | Five or more | Five or more in three zones |
|---|---|---|---|---|
| [A resumed writer, bookie or publisher](../decisions/storage/resumes-by-deployment.md) | A proof, and two failed attempts for the five seconds | Fixed. In three zones, a proof for the time without the large zone | Fixed | Fixed |
| [Two bad disks of storage](../decisions/storage/spare-copy.md#the-bound) | A proof | A proof | Gap 1 | Gap 2 |
| [A resumed voter](../bugs/terms/reverted-machine-stays-proven.md) | A proof for a frozen voter. The five seconds are a trade | Fixed. In three zones a proof, and gap 3 | Fixed with six voters. Gap 4 with five | Fixed with six voters. A proof with five, and gap 3 |
| [Two bad disks of voters](../bugs/terms/two-bad-voter-disks.md) | A proof | A proof | Gap 1 | A proof |
| [Superseded voters](../decisions/voters/superseded-voters.md) | A proof | A proof | A proof | A proof |
| [Time that runs ahead](../bugs/terms/fast-clocks-at-a-start.md) | Marked, or a proof, and gap 5 | Likewise | Likewise | Likewise |

Three fixes do not depend on the deployment: [the resumed forwarder](../bugs/0.4/storage/resumed-forwarder-false-receipts.md), which met a real resume on five machines only, and the [suspended poll](../bugs/0.5/time/suspended-poll-sets-time-back.md) and [missed timeline](../bugs/0.5/time/missed-timeline-trusts-clocks.md), which have only unit tests.
[A local cluster of two](../bugs/0.5/voters/two-nodes-one-copy.md) keeps two copies unless 0.4.0 founded it.

## The gaps

1. **Two machines away at once.** On five machines or more, both proofs take for granted that the cluster must go on beside two absent machines. Only the loss of a zone promises that.
   Elsewhere a takeover could wait while two storage nodes are silent, and on six or more a writer could try a second witness. Neither was tried. Both concern two bad disks, which are beyond the promises.
2. **A takeover writes an entry back to two members only**, though receipts take three. It could wait for the third before a retry gets its receipt. That was not tried. The loss is reported.
3. **Nodes without a vote are asked only in an election.** If a resumed leader's term goes on, one that has seen the lost write says nothing. Asking them now and then would only race the next write, so each commit of a bare quorum would have to wait for one. That was not built. The proof stands where they are silent too.
4. **Five voters outside three zones.** The proof says that three of five must go on "since the loss of a zone takes two voters". Five machines without zones have no such zone, and six in zones of 3, 1, 1 and 1 would outlast each with four voters. See below.
5. **A cluster that was founded on fast clocks** left its empty windows unmarked, though one clock had disputed the time all along. That [could be fixed](../bugs/terms/fast-clocks-at-a-start.md#a-cluster-that-was-founded-on-fast-clocks).

## Five machines without zones

| Way | Outcome |
|---|---|
| Five voters that elect only with four | It fails. `models/voters.pml` loses a write with `UNNOTICED_TERM` alone, which needs no election. |
| Four voters, and one machine without a vote | The model holds with both macros, so this would end the loss. It was not made the default. |

Four voters would break the promise of five on five machines (P131). Six pairs of failures in ten would stop the metadata, and two lost voters would need stand-ins. After a power cut of all, two bad disks would lose a write beside two more machines at fault, where five voters take three.
Against that, going on with three of five is worth less than it seems. In one run we killed two of five real nodes. The voters had a leader 25 s later, but `latest` gave 503 and the next result was 29 s overdue, since most logs wait for one of the two.
So this is a choice between two promises, and no proof. An operator can give the role `voter` to four.

## Claims that were corrected

- The README advised five machines against a resume, which leaves the metadata exposed. Four or six voters do not.
- The guarantees gave six machines six voters. `setup` keeps five where one zone would have three of the six and only two of the five. It takes six for zones of 4, 1 and 1.
- They said that only a local cluster of one node has a single copy.
- Two machines with a fast clock between them are also what the loss of a zone leaves of four.
