# A new node was refused if it listed the voters under other names

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All three seats had passed on. A new node listed today's voters by their hosts' names, while they themselves gave their numeric addresses. It never joined, since each voter took it for a node of a copy of the cluster (P70).

## Cause

The node learnt the voters' own addresses from their answers. [The check against copies](drill-beside-stopped-cluster.md) compared those with its configuration as text, and found none of them there.

## Fix

When a voter answers at a listed address, the address that it gives for itself counts as listed too.

## Cost

None.

## Test

`FormerVotersTest.aNewNodeMayListTheHeirsUnderOtherNames`.

## Review

Someone else only read whether a copy can get a real voter's address listed in this way, and found no case. A name is added only from an answer at a listed address that has passed the checks against copies.
