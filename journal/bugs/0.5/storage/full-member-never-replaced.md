# A segment stayed short for as long as one member was full

Status: fixed.

Suspected by an outside test of storage, by reading.

## How it showed

On real bookies, a member missed 50 entries and returned without room. A minute later it still said "cannot repair", and the entries were on two machines, although a fourth was idle. Nothing was lost, and `status` showed it.

## Cause

Writers stop feeding a full member, and it fetches nothing. Other nodes replaced a member only if it was absent, draining, or on another member's machine.

## Fix

The node that would be its heir asks a full member how far each closed segment reaches there (`FullMembers`). It takes the place of one that lacks the end, copying first as always.

To replace a full member everywhere would need no question, but would copy a whole disk to the next one, and fill that too.
A full member that has the end and is damaged before it is still not replaced. It reports the segment as short until it has room.

## Cost

One request for each of a full node's segments. The replaced copy keeps its room until the segment expires.

## Test

`ReplicasTest.aFullMemberIsReplacedOnlyWhereItLacksEntries`, which failed before.
