# Snapshots that were not there

Status: in force. Standbys borrow unused memory and follow from their snapshots. The worst fault at 12 M events/s fell from 1.9 to 2.6 s to 0.79 to 0.95. The goal of 0.7 s is missed.

## The problem

With standbys that [followed all the time](follow-by-default.md), the worst of three faults took 0.67, 0.70 and 1.00 s. After three changes it took [2.0, 2.19 and 5.35](../../measurements/speed-with-snapshots.md), and nobody had traced it.

**The first suspect was innocent.** We took 2.0 s for a client's stay of 1.6 s with a silent owner. A trace of every client's steps showed that those which had asked moved within 60 ms of the claim, as a rule.

## The trace

Five nodes had two cores each, and 6,000 sources. At every third close one fell silent. `scripts/takeover-steps` prints the steps from the nodes' logs. Times are ms after the window's end.

In a third fault at 6 M/s, one heir served its three groups at 826 to 846, and the other at 434 to 473. The first had no snapshots, and a failure to get one was not logged. It is now. There were three causes, each of which hid the next.

1. **A standby got only the memory that the owners' allowances left over.** The allowances are planned for seven groups. Four nodes share sixteen, so after one fault a survivor has five or six, and room for few snapshots or none.
   An owner needs room for the message too, so planned moves failed as well. One node refused a snapshot with 396 of its 812 MB in use.
2. **Charges are not sizes.** Each event is charged the most that it could add, until the sum gets in the way. A state of about 21 MB was so charged up to 115. Once standbys could borrow, such charges pushed their snapshots out again: the traces said "loaded", and then "replaying".
3. **The replay of two to four seconds ran at the worst moment,** beside the fence and the clients' connections. Fences took 150 to 330 ms, and heirs served up to 400 ms after them.

## The changes

| Change | Instead of |
|---|---|
| A standby borrows whatever is unused, and loses its state when an owner or a takeover needs the room. | Half of the unused allowances, without a recall. That is simpler, but an owner could be refused within its allowance. Not built. |
| Only a measured amount takes a standby's room, and a state that waits is measured. | |
| The snapshot comes 1.5 to 2.5 s before the end, and the standby follows from there until 0.2 s before it. | A snapshot at 2 to 4 s, and nothing more until the owner is suspected. |

## The results

A quiet machine ran the last two rows in turn, and the first row before them. The host took under 2 s of CPU in each run but the first, in which it took 88. Every answer was right. Each cell has one run's three faults, in seconds.

| 12 M events/s | Run 1 | Run 2 | Run 3 | Receipts p99, ms |
|---|---|---|---|---|
| Borrowing, and the first two changes to the client below | 1.76, 2.56, 2.24 | 0.95, 2.37, 1.33 | 1.07, 0.87, 1.91 | not read |
| Also measured charges | 1.22, 0.93, 2.03 | 0.83, 1.00, 2.26 | 0.93, 0.73, 0.99 | 473, 493, 185 |
| **Also following** | 0.72, 0.69, 0.79 | 0.78, 0.69, 0.91 | 0.91, 0.64, 0.95 | 151, 179, 214 |

So borrowing alone gained nothing that shows. The last row followed to the very end. It now stops 0.2 s earlier, which leaves the senders' last batches the room; that was not timed by itself.
By arithmetic, following for a fifth of each window costs 0.1 cores of the five nodes' 2.4. The whole machine's CPU did not show it: 1,725, 1,543 and 1,571 s before, and 1,630, 1,532 and 1,581 after.

[Following to the end had lost once](snapshots.md#results), on ten machines, where it made a window's last second the fullest. Freshness ranks above that. Whether it hurts slow machines again is for a run on many to show.

## The clients

None of these was timed by itself on real nodes. Each has a test in simulated time.

- **The most patient client set the time.** Each asks for the owner only after its own timeout, which grows with slow receipts, and a group waits for the last of hundreds. Heirs served at 265 to 364 ms, and clients came at up to 542.
  A question sends nothing twice. So while a result waits, it now goes after 400 ms at most, besides a silence that the node has announced.
- **A shunned successor.** An heir that was too busy to greet was shunned, and the news that it owned the group was then ignored until the stay had ended. The client now goes through the node that told it. This was found by reading, and seen in no trace.
- **One receipt over 200 ms ended a client's hurry for two windows.** It now asks after 250 ms if it has a spare link already, or if its node asks for no longer intervals and its silences have been short. A first question costs a connection, which nodes that are short of room should be spared.

A standing question on a second link would remove that timer altogether. It doubles the connections, and was not built.

With all three, and with standbys that keep their state when the owner rolls a segment over, [one run](../../measurements/the-table-of-faults.md) gave 0.58, 0.59 and 0.77 s.

## The hedge

Where a claim came after the publisher had asked a standby for the late part, that standby's reply overwrote the pause which follows a takeover. The *next* standbys then replayed whole windows, 200 to 500 ms after the claim.
The two times are now kept apart. The cause was inferred from the code, and the gain is not measured.

## Runs on a busy host

These found the causes, and are no measure: other work filled the same processors. Each is one run.

| Code | Rate | Results after the faults, s | |
|---|--:|---|---|
| Before | 12 M | 28 to 31 | void: the load fell behind |
| Before | 2 M | 0.53, 0.42, 0.67 | |
| Before | 6 M | 0.67, 0.72, 1.17; again 0.93, 0.76, 1.67 | |
| Borrowing | 12 M | 1.61, 1.54, 1.65 | |
| Also measuring a state that waits | 12 M | 3.98, 1.98, 6.46, and **65** for the window after the last | the host took 1,127 s; 2.5% of a window redated |
| Also following | 12 M | 1.88, 1.42, 1.95 | |

In the fourth and the last, claims came only after 1.04 to 1.15 s: a standby whose processors are full bears 1.2 s, even if what fills them has a low priority.

## What is left

- The heir of two groups closes them 350 to 570 ms after it serves, and the heir of one after 60 to 200. Whether that is its backlog or its last clients was not traced on the quiet machine.
- The claim comes at 140 to 265 ms, the fence takes 120 to 150, and the result 70 to 130 after the last close.
- At the third fault the restarted node has one or two logs, and the voters' leader none. So two nodes take all of a third one's six.

## A reader's replay held up a fold

With the standbys' new timing, `soDoesASplitAtTheEndOfALongWindow` had a result after 3,877 ms, where 3,800 are allowed. We first blamed the hedge, wrongly.
A reader's replay of saved events had taken the publisher's threads for 345 ms, just as its last group was to be folded. Queries give way to a result that is due, and replays did not.
They now read nothing while the last window's result is beyond its grace, for half a window at most. To hold them at every close would slow each export, and was not built.
