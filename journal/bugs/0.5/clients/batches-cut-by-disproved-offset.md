# Python and Node went on dating batches by an offset that a receipt had disproved

Status: fixed. A lead of an outside test of the clients.

## How it showed

Both of a client's clocks were held for 3 s, just after it had connected to a real node. It then flushed three events, one after the other. All three were dated 3 s too early, though the first one's receipt had shown the error.

## Cause

A client asked for the time again no sooner than two seconds after a greeting. Only buffered events were corrected then, and those that had been cut into batches meanwhile kept the old offset.

## Fix

A receipt that shows an error of over half a second makes the client connect again before it cuts another batch. Smaller errors keep the limit of two seconds.

Batches that are already cut stay as they are. Each is sent in the turn in which it is cut, so it may be saved, and must not change.
The events of a refused batch could get the latest offset when they go again. That was not built: they precede the receipt, so [nothing shows on which side of the suspend they lie](../../terms/stopped-clock-dates-events-early.md#what-remains), and under a slew the older offset is the better one.

## Cost

One new connection for each such receipt.

## Test

"No further batch is cut once a receipt has shown the offset to be far off", in `test_clock.py` and `clock.test.js`, failed before. Run again on a real node, the second and third event were right to 1 ms in both clients. The first precedes the receipt, and is still early.
