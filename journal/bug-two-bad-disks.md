# Two disks that go back together lose events without a sign

Status: partly fixed.

## How it showed

The documents admit it. Ten entries are acknowledged by two members while the third is away. Both disks are then put back, and the next takeover ends the log ten entries early.

## Cause

A receipt follows two syncs, so two disks are all that knows of an entry.

## Fix

The entries cannot be saved: after the fault, every disk holds exactly what it would hold had they never been sent. For the same reason no sign can be certain, unless a third machine syncs something before each receipt. That
would stop all writes whenever one of three machines is down.

A standby does hear from the writer how far the log is durable. A takeover on such a node now never ends the log below that point. The missing entries keep their places, `status` says that every
copy of them is lost, and the log waits until they are [given up](../docs/storage.md#entries-that-are-given-up). With three machines, two old disks are also two old voters, and the third node's
[marks](bug-second-line.md) then show the step back.

There is still no sign if the node that takes over has not heard of the entries, as after a restart of all. Each bookie could record with its mark how far it has synced each open ledger, which would
show losses of over a second. That was not built.

## Cost

None.

## Test

`BadDiskTest.aStandbyThatHeardOfTheEntriesReportsTheirLossToTwoOldDisks`. `twoDisksThatGoBackTogetherLoseNothingWithoutASign` shows what remains, and is expected to fail.

## Review

Someone who did not write the fix read it and its tests, and found no further fault. No new attack was run.
