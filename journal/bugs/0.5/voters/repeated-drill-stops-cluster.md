# A drill that was run twice stopped the real cluster

Status: fixed. A tester found it in [the fix for superseded voters](../../../decisions/voters/superseded-voters.md), before any release.

## How it showed

A drill passed two seats to spare machines, and was begun again from the same backup while the spares kept their folders. All four real nodes exited within a second, and waited after a restart, in 2 of 2 runs. The guide then advised emptying their folders.

## Cause

The spares rightly stopped the second drill. Its nodes then told all their members, and those included a real node that the drill had left out. We had assumed that only real successors could supersede a drill.

## Fix

A node that leaves tells only members that know it at its address, and go by the same generation of voters. And a node seeks former voters among the members only if its metadata is not superseded itself, since a spare that joins the second drill sees the real ones there.
The guide now says to check that the named voters serve before anything is emptied.

## Cost

A node of the past that has not yet seen the leaver as a member is not told by it.

## Test

`BranchTest.aDrillThatIsRunTwiceStopsNoRealNode`. Its first version passed without the fix, so it now also reads the real node's note. It then failed without the fix. The tester's script no longer shows the bug.
