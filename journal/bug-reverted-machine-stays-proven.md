# A machine that is resumed from a snapshot stays trusted

Status: partly fixed.

## How it showed

Voter B's memory and disk were saved. A was paused, and B and C committed more. Then C crashed, B was put back to the snapshot, and A woke.
A and B went on from the old state, and C took their history when it returned.

## Cause

A voter is unproven from its start, on the assumption that a disk goes back only while its process is down. B woke with its proof.

## Fix

No full fix is possible without giving up the quorum of two. Take a second run, in which A and B are merely paused at the same two moments, and C crashes
without having committed anything. A and B have the same memory and the same disks in both runs, and they must go on in the second. Two things are caught:

- A hypervisor or a time service sets a resumed machine's clock forward, while its elapsed time goes on from the snapshot. A voter that sees such a step of a second
  is unproven again, until it has caught up or has served on in its term for two seconds. That does not help if the clock is set only after the election, or if both clocks move, as with a restored process.
- C no longer takes the other history. It knows that its writes were committed, so it keeps them, [reports the conflict](../docs/metadata.md#histories-that-conflict), and does not open its storage when it starts.

## Cost

If one of three voters is down, and an election falls within about four seconds of a step of another's clock, they wait for the third or for `give-up`.

## Test

`GuardTest.aClockThatStepsForwardEndsTheProof`, and `BranchTest.aVoterKeepsCommittedWritesThatTheOthersHaveGoneOnWithout`.
`BranchTest.aMachineThatIsResumedFromASnapshotLosesNoWrite` shows what is left, and is expected to fail. No real virtual machine was tried.
