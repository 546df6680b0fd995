# A voter that is lost just after a pause of the others stops the metadata

Status: open. It is left for three voters, and for five while two are away. [Four or six](../../decisions/voters/even-voters.md) go on.

## How it showed

Found by the author, while tracing [a test that failed by chance](../0.4/results/dashboard-test-races-election.md). Two of three real nodes were paused for 8 s and resumed, and the third was paused 0.1 s later.
The two then waited for the third, and no result came in the 25 s that it stayed away. With six gaps from 0.5 s to 2.5 s, they went on each time.

## Cause

A pause of over five seconds [ends a voter's proof](../terms/reverted-machine-stays-proven.md). Unless its term goes on, only an election in which all three voters take part restores it. On busy cores that took from 0.4 s to 2.5 s.
If the third voter goes down before then, the case is that of [a pause beside a lost voter](pause-beside-lost-voter.md).

## Fix

None. [An attempt](#an-attempt) failed. The argument that no fix exists holds only if the third voter has gone before the others could hear it. So some such time must remain, but it could be shorter: a voter that has heard all others after its pause could take their word in place of an election.

That word would have to cover every write that the third voter has logged or merely proposed, and every epoch that it has promised, also where an answer of a machine that has since gone back is still on its way. Voters tell each other only what is committed.
So it needs a new message and a new rule for who may lead, and a slip in that rule loses committed metadata. This bug costs only time, and `magpie give-up` or the third voter's return ends it.

A later look gave such a rule, which was not modelled. The voter must hear all others after its lapse, none of them may serve or have promised a later epoch, and the next leader must hold the last write that any has logged.
Voters poll four times a second, so the time at risk would fall to about a quarter of a second. The run above, with its gap of 0.1 s, would mostly still wait.

## An attempt

We then built that rule ([the patch](../0.5/voters/roll-call-of-voters.patch)), and repeated the pauses on three real nodes. Each cell is the runs in which the two had a leader within 12 s:

| Gap | As it is | With the rule |
|---|---|---|
| 0.1 s | 1 of 3 | 3 of 3 |
| 0.3 s | 1 of 3 | 1 of 3 |

So it may help, but these are few runs, and the wait stays. We did not trace the two that waited. By reading, a voter that has promised the next epoch no longer counts in the roll call.
The test below still fails with the rule, since its other voters serve. It passes if their answers count too, and [that loses a write](clock-step-beside-crash.md#attempts).
We found no loss with the strict rule. But it is a new way to be proven that has no model, for a part of a wait of about two seconds, so we left it out.

## Cost

Until then, logs cannot change owner or roll over. While a voter is electing, `magpie status` says so, and an operator should stop no other.

## Test

`GuardTest.aPausedVoterThatHasHeardAllOthersAgainNeedsOnlyAQuorum` is expected to fail. Without its pause, it passes.

## Review

An engineer who did not write this entry read the code and agrees with the cause, and found no small fix that is safe. Keeping the proof over a pause would undo the fix for resumed machines, and a voter's answer does not tell of writes that are logged but not committed.
Holding results back until the voters serve would hide the case, but results are promised to flow without voters. No fix had been tried by then, so this does not show that none exists.

The time at risk does end when every voter says that it serves: in 139 runs on real nodes, a pause of the third voter from then on never stopped results for good. On cores that also carried other clusters, the voters at times served only a second after results had begun to flow.
