# While a node was down, sparse senders marked every window

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

Forty senders posted about one event a second each, at random times, to two nodes. The third was killed. All later windows were whole, and `cut_short`.

## Cause

A node that is away keeps all senders in doubt. Each owed the time since its last event, which is one event on average, and so a tenth of its window.

## Fix

A sender that posts each event at once, and has been heard since the doubt began, owes nothing under twelve events. One batch of it that has waited for half a second ends that for a minute.

An allowance for chance on the sum would be better, but each group sees only a few senders, and the seal has no field for a variance. Ending a sender's doubt once it is heard would miss those that try the nodes in turn.

## Cost

The window in which the node dies is still marked for such senders. If one is first held up in a later window, up to twelve of its events in each group can be missing unmarked.

## Test

`RosterTest.oneThatPostsEachEventAtOnceMayPauseByChanceUntilOneComesLate` failed before.
The tester's script then no longer showed the bug on real nodes, in one run.
