# A slow relay holds up no other part

Status: in force. Soon after half of the parts have come, the root asks for the rest directly.

## The problem

With more than 16 owners, the first 16 fetch the others' parts for the root. A relay that fell silent was awaited for 1.6 s, although the owners behind it were ready and its own groups had long been taken over.
A relay also held all that it had until 1.1 s if one owner behind it was silent. Standbys were not asked before 1.3 s, since any part might merely be waiting at a relay.
Among five machines none of that exists, so one failure cost a large cluster twice as much.

## The options

| Option | Outcome |
|---|---|
| No relays up to 64 owners | Not built. The root would decode and merge every part on the critical path, and the problem would return at the next size. |
| Shorter waits | Not built. Where senders have no watermarks all groups seal at the grace, and a wait that ends just then splits every reply. |
| A relay replies once half of its inputs are there | Not built. It does nothing about a dead relay, so the root needs a rule anyway. |
| **100 ms after half of the groups have come, the root asks the rest directly** | Chosen. One rule covers slow and dead relays and owners, and no message changes. Overlapping parts were already dropped. |

A late owner then folds its groups twice, but its part skips the relay's fold. The root does this only while the largest replies of all missing owners would fit a quarter of its heap: 60 on a small node, and 320 on 2 GB.
Nodes without a session, the root itself and the machines with the largest handicaps are now the last to become relays. That was not measured by itself.

## The figures

Forty simulated machines with a group each, one fault 60 ms before a window's end, one run each. These senders have no watermarks, so a healthy result takes 500 ms.

| Fault | At a relay: before, after | At an owner behind one |
|---|--:|--:|
| A pause | 1,590, 831 | 1,081, 792 |
| Its folds hang | 1,356, 1,100 | 1,390, 1,081 |
| The link from the root is cut | 1,364, 1,094 | 497, 495 |
| Each of its tasks takes up to 60 ms longer | 874, 929 | 910, 907 |

The last row shows what is left: a slow machine still delays its own groups. Only a standby that follows the log could hide that, and it [costs a tenth more CPU](../failover/standbys.md).

## News of results

Results went down a tree with 16 branches too, so among 40 nodes, 24 heard of them through two relays. Up to 64 members all now follow the publisher, which costs it 2.5 requests a second for each.
Beyond that a slow relay still delays the readers below it, but not the result.
