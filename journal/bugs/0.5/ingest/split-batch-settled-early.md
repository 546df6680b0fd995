# A client calls a batch settled before its parts are saved

Status: fixed.

Found by an outside test of the clients.

## How it showed

One event in 200 named a region that the cluster refuses. With Python, 5 of 16 windows lacked 1 to 3.7% of their good events and were not `cut_short`. With Node it was 7.

## Cause

A batch is in flight, and the next is saved with a watermark beyond the window's end. Then the first is withdrawn, and its events go again in parts, under new numbers.
The first part already calls the withdrawn batch settled. So the watermark counts, and the window can close before the other parts come. No rule in the cluster can mend a false watermark.

## Fix

The clients first learnt to [send the good events again as one part](../clients/refused-regions-starve-client.md), and the first case no longer showed. The cause stayed wherever a batch goes again in several parts, as after a 413. The Java client had it too.

Each part now remembers the number of the refused batch, and "settled below" stays there until all parts are answered. Then the watermark is sent again.
The limit on batches in flight still goes by the oldest unanswered one, or a batch with over sixteen parts could never finish.

## Cost

Up to one empty batch for each part.

## Test

`test_it_is_not_called_settled_before_they_are_saved`, among the Python client's tests, failed before. Node has the same case in `sender.test.js`, and Java in `SenderTest.aBatchThatIsTooLargeIsCalledSettledOnlyAfterItsHalves`.
