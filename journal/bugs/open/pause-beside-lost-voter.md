# A pause of one voter just as another is lost needs an operator

Status: open. It is left for three voters, and for five while two are away. [Four or six](../../decisions/voters/even-voters.md) go on.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

One of three voters goes down for good. At about that time a second is paused or cut off for over five seconds. When it is back, the two do not elect a leader until an operator runs `magpie give-up`.
Version 0.2 went on by itself, and the guarantees promise that. They name only a crash of the whole cluster as a case in which a missing machine needs an operator.

## Cause

[The fix for resumed machines](../terms/reverted-machine-stays-proven.md) ends the proof of a voter that was out of touch for five seconds, and two voters are a quorum only if both are proven.

## Fix

None. For a while the guarantees listed this case as an exception. That weakened a promise, so their wording is restored.

We looked at letting a voter that ran all along speak for the time that another has missed. It can show that it was not resumed, since it counted every moment of the gap. But it was out of touch itself, and the paused voter cannot show the same in return.
That would help only where both ran and their link was cut, so it was not built.

## Why no fix is possible

Take voters A, B and C, and two runs that are the same up to a moment t.

1. At t, C crashes for good, and A is paused for a minute. No disk is bad.
2. At t, a snapshot is taken of A with its memory, and B is cut off. A and C go on committing writes. Then C crashes, and stays down for any length of time. A minute after t, A is resumed from the snapshot with its clocks brought up to date, and B's links return.

In both runs A has its memory and disk of t, and finds that a minute has passed. In both, B hears nothing from anybody for that minute. From then on the two exchange the same messages, so they act alike.
Both runs have only faults that the guarantees allow, and the second has one machine with an old disk. If the two go on, the second run loses committed metadata, and with it saved events. If they wait, the first needs an operator.
Magpie waits, since a fault may cost time but never a right answer.

That covers three machines. For four in three zones, let the fourth machine share C's zone and fail with it. For five voters, put two voters in B's place and two in C's.

## Cost

Until C returns or is given up, logs cannot change owner or roll over.

## Test

`WitnessTest.oneThatIsPausedJustAsTheThirdGoesDownLapses` shows the wait. It replaced a test that demanded the opposite and was expected to fail, which no safe fix can pass.
`GuardTest.amongFiveNeitherAPauseNorAClockStepBesideACrashStopsAnElection` and the torture's `lost-and-pause` show five voters going on. `BranchTest.aMachineThatIsResumedFromASnapshotLosesNoWrite` shows what the wait prevents.

## Review

Another engineer only read the argument, and found no hole: a machine that loses power is as silent as a cut link, so B cannot tell the runs apart either.
