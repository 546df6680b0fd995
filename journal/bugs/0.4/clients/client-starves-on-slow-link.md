# Behind a very slow link, the Java client got no receipt any more

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the client's simulation, the time for a receipt grew to 12 s. From then on no event got one. The fault was never released.

## Cause

The client's longest timeout had been [cut from 10 s to 4 s](../windows/stranded-senders-redated.md). It keeps a connection until it has moved twice more, so it closed each after 8 s.

## Fix

Once two nodes in a row have greeted and then said nothing, the timeout may grow to 10 s again. A node that is cut off refuses a batch after 3 s, and any refusal or receipt brings the limit back to 4 s.

## Cost

A client that meets three nodes in a row which greet and then fall silent may wait 10 s at the third.

## Test

`SenderTest.aClientGetsItsReceiptsWhereEachTakesTwelveSeconds`.

## Review

Someone else only read the fix. It counts two timeouts in a row, whether or not they were at different nodes, so the longer limit can begin sooner than is said above; that was [shown later, and this fix replaced](client-waits-ten-seconds.md).
