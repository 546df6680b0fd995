# Results of a backlog lacked groups that were at work

Status: fixed.

Found by a tester of the operator's tasks. The simulation then showed a second way, which that tester had suspected.

## How it showed

All three storage machines of a real cluster were lost and given up, while `partial_after` was `never`. Half a minute later the operator set it to 8 s, as the runbook says.
The lost windows were rightly published without their groups. But so were the next 13 to 15, within two seconds, although those groups were served and had all the events (P53). Such a result stays partial for good.

In the simulation, with a backlog of 35 s and slow reads, results also lacked groups that had lost nothing.

## Cause

The publisher knew only two signs of progress: a part that arrives, and a group that is on its way to a seal.
A group whose windows are lost gives neither. So its wait had run out before the first whole window was asked for, and that window was published as soon as its turn came.
A group that makes a sealed part again from its log gave no sign either, however hard it worked.

## Fix

An owner's reply now names the groups that are reading their logs to make parts again, and that counts as progress. Unlike progress towards a seal, it does not keep the publisher from asking a standby too.
The reply also names the groups whose entries of that window are lost. After such a window, the group gets the whole of `partial_after` for one that is not lost. Both changes can only make the publisher wait longer.

## Cost

The reply has two more lists. A group that keeps reading its log and never delivers puts a partial result off by up to `max_wait`, as other progress does.

## Test

`GivenUpScenariosTest.theWindowsBehindLostOnesLackNoGroup`. With its slow reads it fails if either change is taken out. The tester's case on real nodes was run once more: three lost windows were partial, and none of the 41 after the loss.

## Review

A tester who did not write the fix found on real nodes, at `bbf4a015`, that it made some results a minute later. All nodes crashed in the middle of a window, and two of five storage machines were given up, so some groups had the window's first entries but not its last.
The partial result came 61 to 67 s after all groups served in three of four runs, and held up all later ones, while `status` said that nothing was awaited. Before the fix it took 7.9 s, in one run.
By reading, each request for the lost window begins a rebuild that reads the intact entries and then fails, and that counted as progress until `max_wait` had passed.

The case that first showed the bug was not rerun for this review. The changes to `EndlessProgress` and `FollowerTest` only follow new signatures, so those tests are as strict as before.
