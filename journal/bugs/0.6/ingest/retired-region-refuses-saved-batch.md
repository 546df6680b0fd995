# A batch can get 400 although another try of it is saved

Status: fixed in 0.6, which [withdraws the batch first](batch-saved-after-400-for-region.md).

In 0.5.0 it was: partly fixed. Known from reading the code of 0.4.0. Who first saw it was not recorded.

One try passes the check of its regions, and is delayed. A region of it is retired, and a second try gets 400. The first is then saved. A sender that believes the refusal, and sends the other events under a new id, counts them twice. [A withdrawal](../../../../docs/reference/retries.md#withdrawing-a-batch) settles the batch's fate.

A node withdrew only a stamped batch before it refused its regions. For others it asked whether the batch was saved, which says nothing about a try on its way.

## Options

| Option | Why not, or why |
|---|---|
| Answer 409 or 503, for "unknown" | The sender would give up the batch's good events, or retry for an hour. |
| Withdraw as for a stamped batch | The guide lets a sender mend a batch under its number. It would get 409, and lose the good events: a common loss in place of a rare double. |
| Let the owner check the regions | Its view of the list can be old too, and a batch that is saved in part must still be completed. |
| **Bar these very events, and leave the number** | Chosen. |

## Fix

The node sends a withdrawal with the flag `leavesNumber`. The session keeps it as a *bar*: the sequence and the digest. Tries with that digest are answered as withdrawn, and other events take the number as usual. A sequence can have several bars, since a mended batch can be refused too.
A first design kept only the last digest, which would have let the first try in again after a second refusal. A bar does not count as a batch that has come, so windows wait for the mended one as before.
A batch with `may_differ` has no digest to go by, and is withdrawn whole. All this needs format 10.

## What remains

A batch with a region that was not listed within the last hour is not barred, since no try of it can have passed the check lately. A delayed try is then saved if it arrives after an operator has allowed the region.
Those are the same bytes as a deliberate second try after the operator's change, so a cluster takes both or neither. Refusing both would lose events in plain use. The guide's rule covers the other case: after an unclear try, withdraw before you renumber.

## Cost

Each such refusal writes an entry without events. If the region comes back, the same batch gets 409 with the field `withdrawn`, and needs a new number.

## Test

`RegionScenariosTest.aTryThatWasLetInBeforeItsRegionWasRetiredIsNotSavedAfterARefusal` and `aBatchWithARetiredRegionCanBeMendedUnderItsNumber`, and `SessionsTest.barsKeepTheirEventsOutAndLeaveTheNumberToAMendedBatch`.
The simulation's judge used to check a 400 only against what was saved before that try began. It now requires that nothing of the batch is ever saved. The race was not staged on real nodes.
`aTryThatIsDelayedUntilItsRegionIsAllowedIsNotSavedAfterARefusal` shows what remains, and is expected to fail.
