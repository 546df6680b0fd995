# `magpie replay` and the dashboard stay with a node that lacks the role `api`

Status: fixed.

## How it showed

Found by a tester of the clients. In a cluster of three, one node had no role `api`. `magpie replay` failed on it, even if a good node was named second.
Its dashboard stayed on "Connection lost", and said that it could read from no other node although it had tried none. The guides say that any node will do.

## Cause

`replay` took the first named node that had joined, whatever its roles. The page looked for other nodes only once it had had a result.

## Fix

`replay` now discovers other nodes as `top` does, and passes over one whose status shows that it lacks the role. It still reads everything from one node.
A page that has no result and no connection now asks the other nodes for their latest result, and moves to one that gives it.

## Cost

`replay` asks for one more status. In a cluster that has no result yet, such a page shows a lost connection until the first one is published.

## Test

Both tests of `ReplayCommandTest`, and `DashboardModulesIT.aPageMovesOnFromANodeWithoutTheRoleApi`, fail without the fix. The tester's case was run again: every `replay` succeeded, and the page went live.

## Review

A tester who did not write the fix ran `replay` at a real node without the role, also while another node was paused, cut off or dead, and it gave the rows. It failed once, when a node was killed just after another's cut had healed.
As before the fix, it fails if the first node that is named is cut off from its peers, even if a good one is named second. The dashboard's part was only read.
