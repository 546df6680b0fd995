# One quota and one warm-up

Status: in force. The API's limiters are one `Quota` and one `WarmUp` drives all warming; limiters with other rules stay apart, and the sample window stays.

## The problem

A design review of 0.5.0 estimated that seven small limiters could become one and save 200 lines, and that three warm-up classes could become one and save 150. Users were to notice nothing.

## Limiters

`Budget`, `FairBudget` and `TokenPlaces` were three wrappers of `FairShare`, and are now `Quota`. Two of their differences were real, and stay as methods: a token's only request need merely fit (`tryGrow`), and equal questions share a place (`holdWhile`).

**The estimate was wrong: the merge saved 4 lines.** It leaves one class to learn in place of three. The other small limiters have rules of their own, so one class would have needed a switch for each:

| Class | Its rule, which `Quota` lacks |
|---|---|
| `Throttle` | Work waits in a queue for its turn. |
| `RateLimit` | The amount comes back with time, and may be overdrawn. |
| `HandshakeLimiter` | The oldest holder is thrown out, and the newcomer is never refused. |
| `FrameBudget` | It takes no lock, and the last frame may exceed the limit, so that a frame of any size passes. |
| `Backlog` | It takes no lock while it is nearly empty, and a large batch counts as a fifth of the limit. |

## Warm-ups

`WarmUp` and `TakeoverWarmUp` are now one class, which belongs to its node and has no static state. `GroupWarmUp` is its input, `SampleWindow`. That saved 10 lines.

The review's 150 lines would have come from dropping the sample, and only replaying a real log. That was not done, since a replay can begin only after a window of real traffic.
In [early measurements](../ingest/beat-and-warm-up.md#the-jit), the first window under load had its result after 0.70 to 0.76 s with the sample, and after 0.96 to 1.09 s before it was added. The sample is also the only thing that warms the second round.

A first takeover was timed before and after the merge, in turns, with `magpie bench --mode pause --rate 400k --sources 200 --warmup 30s --duration 10s --seed 142`. That pauses the publisher 80 ms before a window's end.
Three nodes and the load shared four cores of a busy machine, so only a large difference could show. Every answer was right.

| Result after, ms | Run 1 | Run 2 | Run 3 | Median |
|---|--:|--:|--:|--:|
| Before | 771 | 860 | 900 | 860 |
| After | 850 | 1,409 | 749 | 850 |

The slow run was not traced. A first attempt measured nothing, since its seeds paused the node after the result was out.
