# A machine that is resumed from a snapshot stays trusted

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. Four or six voters always outvote the machine, and five whenever four take part.

Found by the checks from outside of commit d1b29dd.

## How it showed

Voter B's memory and disk were saved. A was paused, and B and C committed more. Then C crashed, B was put back to the snapshot, and A woke.
A and B went on from the old state, and C took their history when it returned.

## Cause

A voter was proven for good once it had caught up, on the assumption that a disk goes back only while its process is down. B woke with its proof, and A kept its own however long it had been away.

## Fix

The first attempt looked only at B. It ended a proof when the clock stepped forward, and made C keep its writes and [report the conflict](../../../docs/design/metadata.md#histories-that-conflict). Both are still in place, but
they were not enough: with real nodes and CRIU, which moves both clocks, 784 of 2,184 events with a receipt were still lost.

B cannot know that it has gone back, but A can know that B may have. So voters now [witness each other](../../../docs/design/metadata.md#a-machine-may-be-resumed-from-a-snapshot), and a proof lasts only while its holder keeps watch:

- If the snapshot is older than A's last contact with B, then B repeats a serial number, and A's proof ends.
- If it is younger, then A has been out of touch from the snapshot until B was resumed. After five seconds of that, A's proof ends.
- If A was in touch with C but could not follow, it has heard what was committed, and its proof does not count for a leader that lacks that.

A and B then wait for C. In the same case with CRIU they did, and C led when it returned.

That alone did not save the events: about 770 of 2,120 were lost all the same. The resumed node owned a group, and [its writer had gone back too](resumed-writer.md). Since that is checked, three runs of three have kept every receipt.

Later, [five voters](../../decisions/voters/five-voters.md) became the default on five machines, and voters began to [compare their writes](../0.4/voters/resumed-leader-two-versions.md). A committed write is on two voters besides the resumed one, so any four voters include one that has it, and a bare quorum waits a moment for that fourth.

## Why no fix is possible

For the voters, two cases are left. In the first, A is frozen together with its clocks, and B is resumed with the clocks of its snapshot, which was taken as A froze. Compare a run in which nobody is frozen or resumed, and C just crashes at that moment.
A and B have the same memory, disks and clocks in both runs, and get the same messages. In the second run they must go on, since one node's crash may not stop receipts or results. So they go on in the first, and lack what B and C had committed.

In the second case, A is cut off, and B's snapshot is taken and resumed, all within five seconds. A and B see just what they would if C had crashed and their link had been silent for that time. The limit could be shorter, but never zero, and
each second less makes it likelier that one crash on busy machines stops the metadata. A write that waited for all three voters would close both cases, and would stop at every single fault.

Five voters remove both cases as long as one machine at most is away. With two away the same argument returns: A and A' lag unknowingly, B is resumed, and C and D, which hold the writes, are silent. The three see just what they would if C and D had crashed, and must go on, since the loss of a zone takes two voters.
Any rule that lets three of five both commit and elect has quorums that share only B. Electing only with four would close it, and would stop at every double failure.

What removes it for any number of voters is a hypervisor that reports the resume, so that [the node halts](../../../docs/guide/deploying.md#snapshots-of-machines), or booting from the snapshot's disk.

## Nodes without a vote as witnesses

That argument assumes that only voters are asked. But every answer of the store tells a node how far the voters have committed, and each node reads at least once a second.
So a leader with a bare quorum now asks up to eight members without a vote what they have seen (`Bystanders`), and does not begin if it lacks that. This covers the frozen voter and the five seconds alike.
It costs such an election up to 200 ms if one of those members is silent. `GuardTest.aBareQuorumDoesNotGoOnWithoutAWriteThatANodeWithoutAVoteHasSeen` shows the rule. No real resume was tried with it.

Four machines now get four voters, and six or more get six. [Those need no witness](../../decisions/voters/even-voters.md).

| Deployment | Voters | Metadata can still be lost if |
|---|---|---|
| Three machines | 3 | either case above happens. Nobody else can be asked. |
| Four | 4 | never |
| Four in three zones | 3 | either happens, and the fourth machine is silent, has restarted, or has not seen the write. Or if B or A led at the snapshot and their connection outlasts the resume, so that no election is held. |
| Five, or more in three zones of which one has a single machine | 5 | two voters lag unknowingly, and both that hold the write are silent. With over five machines, the conditions of the last row apply too. |
| Six or more otherwise, also in three zones | 6 | never |

In each row that is left, two sets of machines must each go on alone, and share just one machine. A cluster that has kept three or five voters from before has the row of that number.
Outside three zones, no promise makes three of five go on, so [that row is a choice](../../reviews/review-of-the-rare-faults.md#five-machines-without-zones).

Two further ways were weighed for three voters, and neither was built:

- **Hold every write that lacks a voter until that one must have lapsed.** That closes the second case. But each crash of a voter would then delay its takeovers by the five seconds, and a result is due within six. The frozen case would stay.
- **A shorter limit.** It narrows the second case, and closes nothing. Any stall of that length beside a crash then needs an operator.

So the second case is a trade, and no proof: a result's deadline after one crash against a snapshot that is taken and resumed within five seconds, beside a cut link and a crash. Storage on three machines has the same five seconds.

## Cost

Each voter asks each other one four times a second. If one of three is down, and another was out of touch for five seconds around that time, they wait for the first or for `give-up`. Before, they went on, so this is [a bug of its own](../open/pause-beside-lost-voter.md).
The same holds if an election falls within about four seconds of [a step of a clock](../open/clock-step-beside-crash.md).

## Test

`BranchTest.aMachineThatIsResumedFromASnapshotLosesNoWrite`, `WitnessTest`, and in `GuardTest` `aBareQuorumDoesNotGoOnWithoutAWriteThatOneOfItHasHeardOf`, `aVoterThatHasGoneBackSinceItsLastAnswerMakesNoBareQuorum` and `aClockThatStepsForwardEndsTheProof`.
`BranchTest.aMachineThatIsResumedBesideOneThatWasFrozenLosesNoWriteAmongFive` replaced the same test with three voters, which was expected to fail and which no fix can pass. `aVoterKeepsCommittedWritesThatTheOthersHaveGoneOnWithout` shows what is left among three, and that C then keeps the writes.
The model's `UNNOTICED_ELECTION` and `UNNOTICED_TERM` show what is left among five. No real virtual machine was tried.

## Review

Another engineer read the witness for false alarms, and found none that a single fault causes. One voter that is down and another that is paused for five seconds do need the first one back, or an operator.
The argument for the first case holds. That for the second shows only that the limit cannot be zero, and five seconds is a choice. The new test stands in for a resumed memory with an overrule, so it covers the voters and not storage.

Someone else repeated the run with CRIU, lost 784 of 2,144 events, and traced that to the writer. The voters waited for the good copy in all four runs.
