# Without a quorum of voters, one event with an unknown region holds up its whole client

Status: open. Found by an outside test of the clients.

## How it showed

Two of three voters were down for 35 s, while the other nodes went on saving. A Python client recorded 200 events a second, and one whose region was not on the fixed list.
It got no more receipts until the voters were back. All its 16,000 good events were saved, but 4,777 were redated, and three windows were marked. Another client had none redated. In a longer outage its buffer would fill.

## Cause

Only the voters can allow or refuse a region, so the batch gets 503. That leaves its fate open, and a client must then retry it unchanged. It sends at most 16 batches beyond its oldest unanswered one, and Python and Node send none while that one keeps failing.

## What was tried

The node withdrew a stamped batch in that case, which needs no voter, and answered 409 with the field `withdrawn`. Every client then splits it by region, and sends the parts under new numbers. On the same six real nodes:

| Events with the unknown region | Good events redated, of 16,000 |
|---|---|
| One, before the change | 4,777 |
| One | 0 |
| Two a second | 5,788 |

Each part with the unknown region comes again and again, and waits for the voters each time, so a few of them take all 16 places.
The change also takes away the 503 by which a client leaves a node that alone is cut off from the voters. A valid new region would then wait there for as long as the cut lasts. That comes from reading, and was not tried. The change was taken back.

| Other option | Why not |
|---|---|
| Refuse by the node's own copy of a fixed list | A node cannot tell a lost quorum from being cut off, so its copy may be old. It would discard events of a region that was just allowed. It does not help an open list either. |
| Withdraw as above, and let the clients set those events aside, as one batch that they offer now and then to another node | This should work. It changes the protocol, three outboxes, and what a window awaits. There was no time left to test that. |
| The same, looked at again for 0.7, and not built | An offer takes a number of the live session, so the node would have to withdraw it within a fraction of a second, and remember a refusal that comes later. Clients of 0.6.0 would offer such parts without a pause. The set-aside events also need a place in the spool, whose backlog has the same wait. A second session for them avoids the first two, at the price of a second sender in each client. |

## Test

`RegionScenariosTest.aRegionThatWaitsForTheVotersDoesNotHoldUpTheRestOfItsBatch` is expected to fail.
