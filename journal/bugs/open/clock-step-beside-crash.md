# A step of one voter's clock just before another is lost stops the metadata

Status: open. It is left for three voters, and for five while two are away. [Four or six](../../decisions/voters/even-voters.md) go on.

## How it showed

Found by a tester of the promises, at commit 5db7ae8c. One voter's clock was stepped forward by 2 s, and half a second later the voters' leader was killed. In two runs of two, there was no leader 30 s later, and results were partial.
With 8 s between the two faults, results were complete. A run of `audit/run.py` met the same by chance, when it put a slow clock right just before it replaced a voter.

## Cause

A forward step of a second [ends a voter's proof](../terms/reverted-machine-stays-proven.md), because the clock of a machine that is resumed from a snapshot steps like that. The proof returns once the voter has served on in its term for two to four seconds.
If the third voter goes down before then, the two that are left are no quorum.

## Fix

None. Two [attempts](#attempts) were built. Three changes were considered, and each lets committed metadata be lost where it is safe today.

- **Ignore steps, and rely on the witnesses.** The other voter misses a resumed machine if it was frozen meanwhile together with its clocks, or if the snapshot is under five seconds old. The step is then the only sign.
- **Ignore steps of under five seconds.** That gives up the second of those cases, and a larger step would still hang.
- **Restore the proof on the other voter's word.** That voter is the very witness that has missed the snapshot in both cases.

Going on can lose data here. Take voters A, B and C, and two runs that are the same up to a moment t.

1. At t, B's clock steps forward by two seconds, and C crashes.
2. At t, a snapshot of B is taken, and A is frozen with its clocks. B and C commit writes for two seconds. Then C crashes, A wakes, and B is resumed with its clock brought up to date.

A and B have the same memory and readings in both, and in the second they lack committed writes. So they wait. `status` says that B "has seen a machine go back in time", and names C.

That covers three machines. For four in three zones, let the fourth machine share C's zone and fail with it, so that it is silent in both runs. For five voters, put two voters in A's place and two in C's.
Four machines otherwise have four voters, and most larger clusters six, which depend on no proof.

## Attempts

The proof has C crash at the step. In the case that showed the bug it lived half a second longer, so B could have asked it.

**A roll call.** B is proven again once both others have answered a question from after the step, neither has promised a later epoch, and the next leader holds all that they have logged. [The patch](../0.5/voters/roll-call-of-voters.patch) does that with `roll-call.beside-a-term`.
On three real nodes with a gap of 0.5 s, the voters then had a leader in three runs of three, and in none without it.

But it loses a write. C leads, and has a slow disk. B acknowledges a write that A never gets, and is resumed from just before. C answers the roll call, logs the write, confirms it, and crashes. A and B then go on, where today they wait.
`GuardTest.aResumedVoterDoesNotLeadOnTheWordOfALeaderThatStillHadAWriteUnderWay` has those answers, and fails with the patch. Leaving out answers of voters that serve closes that, and then a step beside a working leader is never cured.
An answer that also told of proposals under way was not tried.

**An earlier renewal.** The two seconds of service could count from the step, and not from the end of the current two. [That patch](../0.5/voters/earlier-renewal.patch) passes its unit test, and would cut the longest time at risk from about five seconds to three.
It leaves the case above as it is, and gives a resumed machine's term less time to end on average. We left it out.

## Cost

Until the third voter returns or is given up, logs cannot change owner or roll over. A time service that slews the clock, and does not step it, avoids this.

## Test

`GuardTest.aClockThatStepsJustBeforeTheLeaderCrashesStopsNoElection` is expected to fail. Without its step, it passes.

The end-to-end tests and `magpie torture` cannot meet this bug. `ClockedNode` moves only the clock that the node is given, while `Guard` reads the system's, which `scripts/steady-clock` keeps from stepping. So they do not cover this rule either.
`audit/run.py` moves the clock of the whole process, and can still meet it.
