# An outside check of the record under faults, after the first fixes of 0.7

Status: done. It found no new bug, and one [wrong answer of 0.6.0](../bugs/0.7/answers/finding-states-old-figure.md) that was still there.

A tester who had written none of the code recorded what clients sent and got back while nodes failed, and checked the record against each promise.
It made nine runs on three nodes and four shared cores, at 900cceef, 118bfc24 and 07357868. They had 59 faults, about 4.1 million events, 1,136 windows and 52,000 reads. Other programs took up to 75% of the cores.

## What held

- No event with a receipt was lost or doubled, no result changed, no bound failed, and no short window lacked its mark.
- Spools that were killed, paused and closed lost only what a kill may cost, also beside a barred region.
- 1,126 decided verdicts agreed with the events' own times. Two of the objectives had a condition on `source`.
- Twenty views and objectives were set while a node did not answer. None lacked a window after its confirmation.

## The checker's complaints

| Complaint | Verdict |
|---|---|
| A label's finding stated an old share of failures, in 20 of 47 findings of one run | A bug, which is now fixed |
| An objective's windows before its first are `before_first` | Deliberate |
| A query listed a partial window as cut short, though its result was not | Deliberate: the seals of the missing groups decide |
| The last look found up to 13 windows `not_folded`, on overloaded cores | The answers said so |
| Python and Node, on a clock that was 40 s slow, dated events up to 778 ms late | A known term. But Python's error stayed almost constant for up to 48 s, which is a lead |
| With all kinds of senders, one recovery took 109 s and one result 21 s | Undecided. That load fills four cores by itself |

The tester changed its copy of the checker to today's rules: objectives by own time, `before_first`, `not_folded` and `late_hidden_in`. The checker's self-test was not run on those changes.

## Not run

Wrong clocks at nodes, four or five nodes, full disks on all, upgrades, sessions that expire, and high rates.
