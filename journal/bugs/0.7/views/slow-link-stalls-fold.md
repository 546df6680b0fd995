# On a slow link, a wide window was sent again and again

Status: fixed in 0.7, from format 12 on. It came with the removal of the fold's timer, and was never released.

An outside test of the new views gave nodes 10 Mbit/s, and twelve wide views one busy window. Two minutes later it was not folded, two links had carried 85 and 144 MB, objectives were 62 s behind, and a receipt had taken 12.5 s.

## Cause

A reply of up to 12.8 MB was one message with a timeout of 3 s. A late one was thrown away and asked for again, on the connection that receipts and results use too.

## Fix

A reply of over 128 KB is fetched in slices, one at a time. Growing timeouts would have ended the repeats, but one message would still have blocked the connection for ten seconds.

## Cost

One round trip for each 128 KB, and one more kind of message. Until an upgrade is finalized, replies travel whole.

## Tests

`ViewLagScenariosTest.wideViewsTravelInSlicesAndASmallerNodeReadsANarrowOneBesideThem`. It has no slow link, so it shows only the slices.
