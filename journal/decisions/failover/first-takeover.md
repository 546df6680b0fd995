# Warming up a first takeover

Status: partly overturned. Nodes still rehearse a fence. [Following](follow-by-default.md) replaced the rehearsed replay, and the voters' leader is [no longer the first heir](quick-takeover.md).

## The problem

[A first takeover](../../measurements/speed-of-the-merged-code.md) gave its result after 1.05 to 1.22 s, and a later one after 0.63 to 0.74. The goal is 0.7 s, and **it is still missed.**

In the second of a first takeover, an heir loaded 126 classes, and the new publisher 279, most of them lambdas. That cost only 30 to 50 ms. The compilers took 40 to 45% of both nodes' CPU.
On another heir, 47 optimised methods were thrown away, from `GroupOwner.saveWaiting` to `TreeMap.merge`.

## What was built

- **A node replays a real window twice** (`TakeoverWarmUp`), once it has had two million events, and makes a result of it. It does so early in a window, with the memory that a standby may use, and not while its processors are full.
  A round took 0.2 to 0.5 s on shared cores. The warm-up on made-up events cannot do this: it reads no log, and ends as soon as senders connect.
- **A node opens its first new log twice,** so that it has fenced a segment. A node that restarts or joins later does real takeovers anyway.
- **A node without logs replays one that it stands by for.** This came after the runs below, and its gain was not measured.

## Figures

Five nodes of two cores took the reference load on an AMD EPYC, beside a second cluster, so these times are worse than those above. The publisher was paused about 40 s into the load. Each row is one checked run, in seconds after the window's end.
"After" has the first two changes, with [less inlining](../../measurements/compilers.md) and [one tick](one-tick.md). They were not measured apart, and **the inlining limits were taken back afterwards,** so the final code may gain less.

| | Groups claimed | Groups serve | Results log served | Result | CPU-s in the first second | Of that, C2 |
|---|---|---|--:|--:|--:|--:|
| Before | 0.29-0.31 | 0.85-1.00 | 0.78 | 1.39 | 7.4 | 1.9 |
| Before | 0.30-0.40 | 0.45-1.24 | 0.85 | 1.63 | 7.0 | 1.9 |
| Before, compilers at nice 10 | 0.37-0.42 | 0.48-0.88 | 0.77 | 1.25 | 6.4 | 1.9 |
| After | 0.38-0.40 | 0.51-0.90 | 0.79 | 1.23 | 5.7 | 1.3 |
| After | 0.35-0.39 | 0.41-0.89 | 0.74 | 1.16 | 5.6 | 1.3 |
| After, compilers at nice 10 | 0.35-0.36 | 0.41-0.66 | 0.64 | 0.99 | 5.7 | 1.2 |

## What is left

The last group serves up to half a second after the first. I guessed that heirs fight over the ledger counter, but a trace of five nodes on three cores showed no lost write to it before all groups served.
In both such runs that were traced to the end, the slow heir was **the voters' leader**. It owns no logs, so it has never run a group or a fence, and yet it is first in line for the results log and for one group. Putting it first for no group is the next thing to try.

From the last group to the result takes another 0.27 to 0.39 s, about as long as a close without a fault.
