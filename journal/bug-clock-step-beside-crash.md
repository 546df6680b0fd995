# A step of one voter's clock just before another is lost stops the metadata

Status: open. It is left for three voters, and for five while two are away. [Four or six](even-voters.md) go on.

## How it showed

Found by a tester of the promises, at commit 5db7ae8c. One voter's clock was stepped forward by 2 s, and half a second later the voters' leader was killed. In two runs of two, there was no leader 30 s later, and results were partial.
With 8 s between the two faults, results were complete. A run of `audit/run.py` met the same by chance, when it put a slow clock right just before it replaced a voter.

## Cause

A forward step of a second [ends a voter's proof](bug-reverted-machine-stays-proven.md), because the clock of a machine that is resumed from a snapshot steps like that. The proof returns once the voter has served on in its term for two to four seconds.
If the third voter goes down before then, the two that are left are no quorum.

## Fix

None was built. Three changes were considered, and each lets committed metadata be lost where it is safe today.

- **Ignore steps, and rely on the witnesses.** The other voter misses a resumed machine if it was frozen meanwhile together with its clocks, or if the snapshot is under five seconds old. The step is then the only sign.
- **Ignore steps of under five seconds.** That gives up the second of those cases, and a larger step would still hang.
- **Restore the proof on the other voter's word.** That voter is the very witness that has missed the snapshot in both cases.

Going on can lose data here. Take voters A, B and C, and two runs that are the same up to a moment t.

1. At t, B's clock steps forward by two seconds, and C crashes.
2. At t, a snapshot of B is taken, and A is frozen with its clocks. B and C commit writes for two seconds. Then C crashes, A wakes, and B is resumed with its clock brought up to date.

A and B have the same memory and readings in both, and in the second they lack committed writes. So they wait. `status` says that B "has seen a machine go back in time", and names C.

That covers three machines. For four in three zones, let the fourth machine share C's zone and fail with it, so that it is silent in both runs. For five voters, put two voters in A's place and two in C's.
Four machines otherwise have four voters, and most larger clusters six, which depend on no proof.

## Cost

Until the third voter returns or is given up, logs cannot change owner or roll over. A time service that slews the clock, and does not step it, avoids this.

## Test

`GuardTest.aClockThatStepsJustBeforeTheLeaderCrashesStopsNoElection` is expected to fail. Without its step, it passes.

The end-to-end tests and `magpie torture` cannot meet this bug. `ClockedNode` moves only the clock that the node is given, while `Guard` reads the system's, which `scripts/steady-clock` keeps from stepping. So they do not cover this rule either.
`audit/run.py` moves the clock of the whole process, and can still meet it.
