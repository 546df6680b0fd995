# A voter that moved took the cluster for a copy if it knew the others by second names

Status: fixed.

## How it showed

Suspected by a tester of [the fix that detaches a copy](drill-unseats-real-voter.md), and shown by the author on real voters. One voter moved, and its configuration had other names for the hosts of the two that stayed.
As it joined, it took the role of a voter from the other members. So the leader would no longer remind a former voter of who votes now, until that node joined again (P59). The cluster went on, and nothing was lost.

## Cause

`ClusterCopy` compared the addresses in the configuration with those in the members' entries as text, so every voter seemed to have moved.

## Fix

A voter has also stayed if the run that is present under its registered address answers at the listed one. In a drill it does not: the entry is either the real node's, which the drill's node denies, or has the drill's address.
To compare what the names resolve to would not be safe, since a drill may lead the real names to its own machines.

## Cost

A voter that has moved may ask each of the others one more question as it joins. If none of them is up as a member at that moment, the cluster still looks like one whose voters all got new names at once.

## Test

`FormerVotersTest.aVoterThatMovesAndHasOtherNamesForTheRestBeginsNoCopy` fails without the fix.

## Review

A tester who did not write the fix only read it, and found no fault.
