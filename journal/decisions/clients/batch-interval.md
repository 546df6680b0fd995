# A batch every 500 ms

Status: in force. Every 500 ms, and at once for the last events of a window.

## The problem

Both the client and the node pay for each batch, whatever is in it: a system call to send it, one to read it, and two more for its receipt.
With a batch every 100 ms, the reference load is 60,000 batches a second of 50 events each. That was a third of the nodes' CPU, and nearly all of the client's.

## The options

These are single runs of version 0.2.0 on five nodes that share four cores. The log's append interval grew with the batch interval.

| Batch interval / append interval | Server cores | Client threads | Receipts p50 / p99, ms |
|---|--:|--:|--:|
| 100 / 25 ms | 2.68 | 1.19 | 28 / 111 |
| 250 / 50 ms | 1.84 | 0.53 | 51 / 84 |
| 500 / 50 ms | 1.64 | 0.32 | 50 / 83 |
| 1,000 / 100 ms | 1.44 | 0.22 | 87 / 157 |

The default is now 500 ms. It has most of the gain, and a second would double the price for a tenth more.

**The price** is the events that a client has not yet sent when its process is killed: those of 250 ms on average and 550 ms at most, where it was
50 and 100 ms. They had no receipt, so no promise is broken. A client also notices a silent node later, since it has a batch under way less often.

## Results do not wait for the interval

- Each client sends a batch 10 to 30 ms after a window's end. The result waits for the last of them, so the span is short. The earlier bound of 5 ms was
  too soon for the load generator, which records the events of each 10 ms at their end.
- A regular batch within a tenth of the interval of that one is left out. That is why an event can wait 550 ms.
- An application may record an event some time after the time that it gives it. With 100 ms, the next regular batch still came within the grace. With 500 ms it would
  not, and the event would be redated. So during a window's first 400 ms, an event of an earlier window causes a batch of its own, after 10 ms and a fifth of the time since the end.
  A sender whose events are always late pays about a dozen small batches a window for that.

**A long interval makes a burst.** The batches at a window's end hold half an interval's events of the whole fleet. In one run at 12 M events a second with a batch every second, on five 4-core VMs,
that was 6 M events at once. Between 0.14 and 0.56% of each window was redated, where 0.2.0 redated none, and results came after 1.04 s instead of 0.84. One more batch shortly before the end would shrink the burst, but has not been tried.

The fault tests keep their batch every 100 ms, so that a fault still finds batches under way.
