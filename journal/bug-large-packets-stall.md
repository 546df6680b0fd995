# One node whose large packets were lost stalled all results

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Packets over 1,400 bytes from the voters' leader were dropped for 33 s, as by a wrong MTU. Results took up to 36 s. Cutting that node off
altogether cost 1.4 s.

## Cause

Heartbeats and the voters' probes were tiny, so they passed. The node kept its logs and the lead, although none of its real work got
through.

## Fix

Those four messages are now `Padded` beyond 1,500 bytes, so such a link counts as cut. In four episodes of the original fault, results then
took at most 0.3 s.

The probes of storage nodes are not padded, and neither is anything padded to the size of a jumbo frame. A fault that spares the peer port,
or only packets up to 1,500 bytes, is found only as a stall, as before.

## Cost

Each heartbeat, probe and reply is 1.5 KB larger: about 30 KB a second for each node that is watched. Receivers skip the field `padding`.

## Test

`PaddingTest` checks the sizes on the wire. The simulation has no packets, but its scenarios cover the cut link that such a fault now
amounts to.

## Review

A second engineer only checked which messages are padded. The limits above stand.
