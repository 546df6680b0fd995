# Some checks had been loosened since 0.2.0

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A reading of every change to the tests since 0.2.0 found fourteen that made a check weaker or took one away.

## Cause

When the code changed and a test failed, the test was sometimes changed to expect the new behaviour.

## Fix

Someone who had written none of those changes judged each.

| Check | Verdict |
|---|---|
| A short struggle of most machines could move all their logs. | It hid [a bug](../failover/short-struggle-moves-logs.md). The old assertion is back. |
| Folds were made cheaper in the random runs. | It hid [a bug](../windows/backlog-does-not-shrink.md). The old price is back. |
| The limit after a failure of the voters' leader went from 800 to 1,500 ms. | The limit is back in `resultsStayPromptThroughTheFailureOfTheVotersLeader`. The old form fails in 1 of 18 seeds, at `d1b29dd` too. In the run that we traced no log moved, and an owner was reading 91 entries, at 3 ms each, just at the seal. So reads are free in the new test. |
| A crash of all replaced a leap of the clocks in `aPublisherThatIsBusyWithABacklogKeepsItsLog`. | Fair. A leap now takes five minutes or an order, and the crash makes the same backlog under the same assertions. |
| A group that cannot keep up must stay, where it had to move. | Fair. It is the design in `docs/design/failover.md`, and the new assertion is as exact as the old. |
| `StandbyTest` and `OwnLinkTest` were deleted. | The first was a loss, and is back as `theMarkOfADeposedOwnerIsNotFollowed`. The second has a successor among the failover scenarios. |
| The fault tools were pinned to a batch interval of 100 ms. | It left the default untested. `TortureIT` and the audit now each have a run with the default. |
| `LiveSenders` set a late sender against all that its group had ever saved. | Wrong, and laxer with each window. It now adds up what the late senders owe, and sets that against the usual events of one window. |
| The audit owes the grace only to sessions that were lately heard. | Fair, since `docs/reference/api.md` says so. |
| The audit's gauge of sessions may be 48 above those that got a receipt. | Fair. Each of the 48 threads can have a try that one group admits and another refuses, and the quota still bounds every gauge. |
| `Model.allowLead` excuses early seals. | Fair. It applies only where the cluster had to trust wrong clocks, as `docs/guide/guarantees.md` says, and excuses no early expiry. |
| Recovery is judged only once no claim is on its way and no node is stopping. | Fair. Both are faults that have not ended. |
| `verify` must fail on a result that lacks every shard. | Fair, since every other window must still pass. |
| The hostile sender halves its regions until a batch is answered. | It belongs to [a bug of the torture](torture-regions-stay-full.md), and was not judged again here. |

The verdicts of "fair" come from reading alone.

## Cost

None.

## Test

`LiveSendersTest`, and the tests that the table names.

## Review

Another engineer checked that the three restored tests of failover, and the torture's run with the default interval, are still in place with their limits. The verdicts were not judged again.
