# With one of five machines down, the drain of another stalled

Status: fixed. It came with [four copies on four machines](../../../decisions/storage/resumes-by-deployment.md#four-machines), and was found by an outside test of that change. No release had it.

## How it showed

Of five machines, one was killed and another drained. The drain was accepted, and stayed at eight segments in two runs of two. `status` named no reason. 0.4.0 finishes such a drain. Nothing was lost.

## Cause

`Copies.machinesNeeded` admitted the drain with three machines up, so that two lost machines of five could be drained. But repair wants four copies on the four that stay, and the only heir was the one that was down.
Only an heir reported a segment that needed one, so nobody spoke when there was none.

## Fix

Three machines are enough only if the drained node is itself down. Any other such drain is refused, with the advice to start or drain those that are down.

A machine can also fail after a drain has begun. So the members of a waiting segment now say "cannot end the drain of n4: waiting for storage node n5".

We did not let the drain end with three copies, as 0.4.0 does. The operator would erase a good disk, and the cluster would then have no machine to spare until the other returned.

## Cost

Beside a dead machine, the dead one must be drained first.

## Test

`FourCopiesTest.aDrainNamesTheHeirThatItWaitsFor` failed before. `CopiesTest.aDrainToFourMachinesNeedsThemAllUnlessItsNodeIsDown` has the refusal, and `FourCopiesTest.twoLostMachinesOfFiveCanBeDrained` what must stay possible.
In the tester's case, the drain is now refused.
