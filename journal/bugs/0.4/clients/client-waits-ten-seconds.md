# The Java client could wait 10 s for a silent node, and starved when the network became slow at once

Status: fixed.

Found by a reviewer of earlier fixes, and confirmed by the one who fixed it.

## How it showed

The first half was suspected by a reviewer of [the fix for slow links](client-starves-on-slow-link.md), and then shown in the client's simulation. Receipts had taken a second, and then one node or all of them greeted but gave none.
From its third timeout on, the client tried no other node for longer than the 4.5 s that a window waits for it, so its events could be redated (P36).

The second half was found by the author, while measuring. If the time for a receipt rose from 15 ms to 12 s at once, the client never got another. The older test raised it in three steps.

## Cause

One timeout decided two things: when to try another node, which must be soon, and when to close a link that may still answer, which must be late. A link was closed after two further moves.
The limit of 10 s made links live longer, at the price of moving late. And only receipts raise the timeout beyond 3.2 s, so a client that got none closed every link after 6.4 s.

## Fix

The two are apart. The timeout is never over 4 s, and the count of timeouts in a row is gone. Beside the link that it left last, the client keeps one older link open for at least 20 s, or until the current node gives a receipt.

To count only timeouts at different nodes was weighed and not built. A client that knows a single address, such as a load balancer's, would starve again, and the third silent node would still cost 10 s.

## Cost

A client that has moved twice without a receipt holds one more connection. Behind a very slow link it moves more often. These are means of five seeds, for 18,000 events in three minutes, of which the last two had the given delay:

| A receipt takes | Events with a receipt, before | After | Batches sent, before | After |
|---|---|---|---|---|
| 6 s, reached in steps | 17,301 | 17,301 | 117 | 117 |
| 12 s, reached in steps | 16,440 | 16,280 | 115 | 136 |
| 19 s, reached in steps | 16,011 | 15,811 | 131 | 160 |
| 12 s, at once | 5,961 | 16,411 | 253 | 201 |
| 19 s, at once | 5,961 | 15,811 | 253 | 262 |

The simulation delays receipts, and does not limit the bandwidth. No real network was slowed down.

## Test

`SenderTest.aClientThatHasTimedOutAgainAndAgainStillLooksElsewhereWhileItsWindowWaits` and `aClientGetsItsReceiptsWhenTheySuddenlyTakeTwelveSeconds` both failed before the fix.

## Review

A tester who did not write the fix ran the old and the new client side by side against real nodes, once for each setting. When a proxy suddenly delayed receipts by 12 s, the old client got none in 90 s, and the new one got them for 39,000 of 45,000 events. Round trips of 10 and 18 s made no difference between the two.
On links that were throttled to 100, 50 and 10 kbit/s they did about equally well. At 25 kbit/s, half of what the load needed, the new client got receipts for 12,000 events and the old for 16,550; that was not repeated. In the end every event was saved once.
