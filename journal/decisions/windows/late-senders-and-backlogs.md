# Three more facts for `cut_short`

Status: in force. A missing number and redated events count against a sender without watermarks, and a stated backlog adds to any session's weight.

## The problem

[A review](../../reviews/review-of-form-6-and-late-owners.md#the-argument-about-senders) found three ways to a short window without a mark, where a fact could have shown it. [The rule](cut-short-from-facts.md) stays as it is, and gets those facts.

| Fact | Where | What it fixes by itself | What it costs |
|---|---|---|---|
| A gap in the numbers of a session without watermarks, from the start of the batch before it to the end of the one after | `SenderProgress` | A window that lacked a quarter of its events | A sender that skips numbers marks its windows, unless its session is timed |
| How many events such a sender brought too late, in the last window in which it sent any | `RosterEntry` | Windows that lacked 3 s of a sender that stays late, and three in four windows of one that sends every 40 s | The window that takes a backlog of over 1% is marked, and a minute after it if that sender then falls silent |
| A batch states how many events wait behind it or were dropped | `RetryInfo`, the three clients, and `backlog` in JSON | A small sender that surges behind a slow link, or overflows its buffer | One byte a batch. A sender can now mark windows by a false number, where it needed real or refused events before |

## What we guessed wrong

- **A field in the head is enough.** The Java client wrote up to 1,024 batches ahead of a slow link, each as soon as it was full. So each would have stated a backlog of nothing, and arrived minutes later.
  It now writes a batch only once the socket has taken the one before. Waiting events take more of its buffer than encoded ones, as they already did while it had no connection. The Python and Node clients write at most 16 ahead.
- **Each group may count the backlog.** Where a source's row spans two groups, both did, and a backlog of 0.6% marked a window. The control of the new scenario found that. Each now takes its share.

## What we did not build

| Option | Why not |
|---|---|
| Count late events only while the sender's newest event is from before the window's end | It spares the window that takes a backlog. But it misses a sender with a steady 4% of stragglers, and a late worker that shares its name with a punctual one. |
| Forget the late events at each seal | A sender that sends less often than once a window would mark only the windows in which it sends. |
| Start a gap at the end of the batch before it | Events that are dated by their start can be older than that. |
| Send the backlog on a second connection | It would pass the socket's buffers, but not a router's, and needs a new kind of message in three clients. |

## What remains

A batch cannot tell of events that were recorded after it was written. Until the batches in the sockets' buffers have arrived, a surge is unknown, which is the term about small senders.
A new owner reads only the heads of earlier batches, so it counts one late event for a batch that is partly late.

## The figures

Seeds 71000 to 71199 were new to both judges of the simulation, which got no further excuse, and all passed. Their senders state no backlog. Nothing was measured on real nodes, nor was the CPU cost.

| Senders | Short and unmarked | Short and marked | Complete and unmarked | Complete, and marked in or after a fault |
|---|--:|--:|--:|--:|
| Steady, two in five with watermarks | 0 | 413 | 2,253 | 1,655 |
| Uneven, without watermarks | 0 | 460 | 1,331 | 3,730 |
