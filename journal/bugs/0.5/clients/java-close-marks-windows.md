# A Java client that closed just after a refusal marked whole windows

Status: fixed.

Found by an outside test of the clients.

## How it showed

A client's last batch had one event of an unlisted region. Each of 8 closes marked one or two whole windows.

## Cause

A withdrawn batch counts as missing until a later one calls it settled, and none came.

## Fix

After a final refusal the client sends its watermark again, as the other two clients do.

## Cost

One empty batch for each such refusal.

## Test

`SenderTest.aBatchThatIsRefusedForGoodIsCalledSettledAtOnce` fails without the fix.
The tester's script then no longer showed the bug on real nodes, in one run.
