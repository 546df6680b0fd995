# Real requests were dropped as nested spans

Status: fixed. Found by an outside test of OpenTelemetry, in three shapes. Each export got 200, with nothing rejected.

| Shape | Counted | Cause | Now |
|---|--:|---|--:|
| Concurrent requests of one trace, and an export that ends between one's nested spans | 1 of 21 | Every root that was under way took the inner span's mark by time for its own. | 21 |
| A request under a connection's span that calls its own process | 0 of 100 | It took the root *below* it for the one around it, since no start was compared. | 100 |
| Requests whose parent, a server span, has ended | 0 of 300 | Pairing by id never looked at the times. | 100 of 100 |

## Fix

All three dropped a span on half of the evidence. Now [ids and times must both agree](../../../superseded/pairing-by-proof.md), and the pairing by time is deleted. That entry has the options and the costs.

## Test

`RequestTreesTest` lost requests in 54, 79 and 311 of 400 seeds of these shapes before.
