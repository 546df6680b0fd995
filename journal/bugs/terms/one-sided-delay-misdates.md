# On a wrong clock, Python and Node misdate events while every answer is slow in one direction

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: open. A lead of an outside check of the clients' record, in which events were dated up to 1.2 s late for 30 to 55 s after an overloaded start.

## How it showed

A Python client whose clock was 40 s slow reached a real node through a proxy, and recorded 25 events.

| Delay to the node | Delay back | Error of each date |
|---|---|---|
| none | none | under 0.1 s |
| 1.2 s | 1.2 s | under 0.1 s |
| 2.4 s | none | 1.2 s late |

Node has the same code, and was not run.

## Cause

The node reads its time at some moment of a round trip. If neither the host's clock nor an earlier offset fits, the client takes the middle. A receipt corrects that only if it is quick enough to exclude it.

## Why there is no fix

The last two rows give the client the same readings, if the host's clock is wrong by 1.2 s more in one of them. So any rule misdates one of the two.

| Option | Why not |
|---|---|
| Take the end of the round trip | It is right for the third row, and 1.2 s early for the second. |
| Take the middle of what all receipts allow | It helps only if some are quicker, and changes nothing here. |
| Hold the events until an answer is quick | On a slow link they would all be redated, or dropped. |

None was built. The error is less than a round trip, and a quick receipt ends it.

## Test

`test_a_first_greeting_that_a_busy_node_begins_late_gives_the_true_offset` is expected to fail. No rule can pass both it and `test_a_slow_first_greeting_gives_its_middle` for all delays.
