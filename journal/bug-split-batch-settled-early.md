# A client calls a batch settled before its parts are saved

Status: open for the Python and Node clients.

Found by an outside test of the clients.

## How it showed

One event in 200 named a region that the cluster refuses. With Python, 5 of 16 windows lacked 1 to 3.7% of their good events and were not `cut_short`. With Node it was 7.

## Cause

A batch is in flight, and the next is saved with a watermark beyond the window's end. Then the first is withdrawn, and its events go again in parts, under new numbers.
The first part already calls the withdrawn batch settled. So the watermark counts, and the window can close before the other parts come. No rule in the cluster can mend a false watermark.

## What remains

The clients now [send the good events again as one part](bug-refused-regions-starve-client.md), and the first case no longer showed, in one run of 16 windows.
The cause is still there wherever a batch goes again in several parts, as after a 413. That was not tried on real nodes.

The fix would keep "settled below" at the withdrawn batch until all its parts are answered, and then send the watermark again. It has not been tried, for lack of time.

## Test

`test_it_is_not_called_settled_before_they_are_saved`, among the Python client's tests, is expected to fail.
