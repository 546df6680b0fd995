# One machine more than the quorum

Status: in force. Only if the other machines are away. A receipt now waits for a last member that keeps pace, or for a fifth machine.

## The problem

The proofs that [two bad disks](../../bugs/terms/two-bad-disks.md) must lose entries have a member that is down while those are written. But a receipt did not wait for a healthy last member either, so a member that was a millisecond late did as well.
And with four copies, the fourth member's five seconds decided between a loss and a wait, even where a fifth machine ran.

## The bound

Let a cluster of n machines give receipts while w of them are away, and go on after a power cut while t stay away. Then b bad disks can lose an entry silently if **n ≤ w + t + b**, with any protocol.

Divide the machines into sets W, T and B of at most those sizes. In one run, all lose power at some moment, and T stays away. In another, only W does. T and B give a receipt and lose power, B's disks go back to that moment, and T stays away.
W and B now hold the same bytes in both runs. They must go on in the first, and so they do in the second, without the entry.

| Deployment | With two bad disks, the bound forces a loss if | Magpie before | Magpie now |
|---|---|---|---|
| Three machines | the third was away at the receipt | It only had to be last. | At the bound |
| Four | one was away at the receipt, and another stays away | One only had to stay away. | At the bound |
| Five | the other three are all away, at one time or the other | Likewise | At the bound |
| More | (larger sets) | Likewise | As on five: it takes five machines at fault. |
| Three zones | | A receipt takes all three copies, and a takeover waits for them. | Unchanged |

Each absence in those rows is one that Magpie promises to bear, or bears today. To wait for the absent machine in place of going on would turn a plain power cut into a case for an operator, for the sake of a fault that is beyond the promises.

## The options

| Way | Outcome |
|---|---|
| Wait for the fourth member without a limit | It ends the loss. But every power cut from which one machine does not return then needs `give-up`. |
| Receipts at all four, and a new segment when one is silent | Four machines have no other four. On five, each fault stops receipts until the voters have answered. |
| Four of five copies | A quarter more disk, a new format, and any two failures of five stop every log. |
| The metadata records that a member is left out | That write too is on only three machines, which may be the same three. |
| **Wait for the last member while it keeps pace, and tell a fifth machine when it does not** | Chosen. It needs no new message and no new format. |

`SpareCopy` holds a receipt back for the last member, for two ticks of 50 ms at most. A member that misses that is not awaited until a second after it has caught up. One that is down, full or failing is not awaited at all.

With four copies, the writer then sends the newest entry that three have synced to a *witness*: a fit node on another machine. It goes as a write-back, which a bookie takes for any ledger, even after a restart. The receipt waits half a second at most for that.
Before a takeover does without the fourth member, it asks all other storage nodes how far they know the ledger. If one knows more than the three members, it waits for the fourth without a limit, and `status` names it.

The witness must come *after* the quorum. Then what it has is on two of any three members, so one bad disk never makes a log wait. `models/spare-copy.pml` checks that, and the table's first three rows.

## Cost

- A receipt waits for the slowest member in place of the second slowest. With three copies, that is always two syncs in a row.
- A member that pauses delays its logs' receipts once, by up to 0.1 s. Until the log has moved, each then takes one more sync, at the witness, which keeps those entries until the segment expires.
- The attempt that ends the fourth member's time asks every storage node, and waits two seconds for silent ones.
- "Away" includes a member that is 50 to 100 ms behind the quorum, and a witness that takes half a second. A crowded machine can be that slow.

The cost at full load was not measured. The simulation's bookies leave this out, as they do the marks. It only delays receipts, so they run the weaker rule.

## On real processes

Five storage nodes, with the only voter paused, so that no mark was left. One member was killed, and two disks were copied. A batch of 100 events got its receipt, all were killed, the two disks were put back, and the fourth member stayed away for 50 s. One run each:

| | Without the fourth | Once it was back |
|---|---|---|
| Before | a `complete` result with 0 events | the same |
| Now | no result, and "waiting for storage node n6, which may hold acknowledged entries" | `complete`, with 100 events |

## Tests

`FourCopiesTest.aFifthMachineHasTheFourthAwaitedBeyondItsTimeBesideTwoOldDisks` and six of the eight cases of `SpareCopyTest` failed before. `aFifthMachineMakesNobodyWaitBesideOneOldDisk` shows that no wait was added.
