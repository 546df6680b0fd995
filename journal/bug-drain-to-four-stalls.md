# With one of five machines down, the drain of another stalls

Status: open. It came with [four copies on four machines](resumes-by-deployment.md#four-machines), and was found by an outside test of that change.

## How it showed

Of five machines, one was killed and another drained. The drain was accepted, and stayed at eight segments in two runs of two. `status` named no reason. 0.4.0 finishes such a drain. Nothing was lost.

## Cause

By reading, `Copies.machinesNeeded` admits the drain with three machines up, but repair wants four copies on the four that stay. The only heir is the one that is down.

## Fix

None yet. The drain could be refused unless its node is the one that is down, or `status` could name the heir. Draining the dead machine too ended the stall.
The change stays, since the loss that it fixes is worse.

## Test

It has none.
