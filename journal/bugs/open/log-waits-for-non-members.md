# A log waits for two machines that hold nothing of it

Status: fixed, except for a log that has not begun while two of four machines are away, or three of more.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Two of five storage machines were away for good. Then a log's writer ended, and two members of its open segment restarted before another took over, as they do in a restart of all. All three members were back, and yet the log waited until an operator gave up one of the absent machines. `status` names them.

A new cluster waits in the same way if two storage machines start their bookies, and are lost before its logs have begun.

## Cause

This is the price of [the wait for lost segments](../0.4/storage/second-line.md). Before it, such a log went on by itself.

## Why no fix is possible

In a second run, the log moved to the two absent machines while its members were down, and the metadata then went back to before that. The metadata and all nodes that are up are the same in both runs. To go on loses saved events in the second (P2), and to wait needs an operator in the first (P59).

We keep the wait, since `magpie give-up` or the removal of a dead node ends it, and nothing undoes the loss. A rolling restart does not meet it, because writers roll over as each member returns.

Two ways to narrow the wait were thought through, and not built. To go on when just one member has run all the time would lose the segment whenever that one member was cut off, where today it takes two.
And a clean stop of the members proves nothing, since a writer that is still alive can move its log without them.

A third way is left to try, for machines that have been away for long. The metadata could record such a node as absent, and let it become a member again only once most other machines have left a mark after its return.
No step back could then undo its return unnoticed, so a takeover need not wait for a node that is recorded as absent. That would not help if the two machines have only just gone.

## Test

`ManifestTailTest.aLogWhoseMembersAreAllBackDoesNotWaitForTwoOtherMachines` and `aNewLogDoesNotWaitForTwoOtherMachines` were expected to fail. `itDoesNotAfterARollingRestart` passes.

## Review

Someone else only read the argument. The two runs do look alike, but the second needs the metadata itself to go back, which takes more than the one bad disk that P2 allows. So the wait is a choice for safety, and no promise forces it.

## The fix after all

The second run of the argument can no longer happen, since [a writer now waits for its former members](../../decisions/storage/former-members.md). So a takeover hears only the open segment's members, and
`aLogWhoseMembersAreAllBackDoesNotWaitForTwoOtherMachines` passes unchanged.

## A log that has not begun

Such a log has no members to ask. Its first writer told all machines but one, and a takeover that found no segment asked all but one. So it still waited while two storage machines were away, even of five, where all else goes on.

Now both may leave out two machines if there are five or more. Any three of five that were told and any three that are asked share a machine. That one alone cannot list the segment again, but it makes the log wait for the others.

Plain majorities would not do, because metadata that has gone back may have forgotten machines too. With this rule, the two sets still meet if it knows four.
If it knows only three, and two of those were never told and have left no mark since, and all others are silent, the segment is missed until its members return and report it. That takes the restore of most voters, which is beyond the faults that Magpie bears.

Two absent machines of four still make a new log wait, and so do three of any number. If two of four could begin it, the other two could begin it again on older metadata, and lose its entries. So could two of the first three machines, had all three been left out.
`status` names the machines, as we saw on four real nodes that lost a zone of two in their first seconds. The logs of the history and of a restore begin only when they are first needed, and can wait then. `aNewLogDoesNotWaitForTwoOfFourMachines` is expected to fail.

`ManifestTailTest.aNewLogDoesNotWaitForTwoOtherMachines` and `aFirstSegmentThatBeganWithoutTwoMachinesIsKeptWithoutTwoOthers` both failed before.
