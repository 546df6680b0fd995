# `give-up` did nothing for a node that had dropped the role `storage`

Status: fixed.

## How it showed

Found by a tester of the operator's tasks, on four real nodes. All crashed, and one was started again without its disk and without the role `storage`. The logs waited for it, and `status` said so.
While it ran, `give-up` refused it as healthy. Once it was off, `give-up` reported success, and the logs still waited (P59, P73). Nothing was lost.

## Cause

`give-up` went by the node's present roles, and not by whether a log lists it. A node without storage never has short segments, so it always called itself healthy.

## Fix

Any member of a cluster with embedded storage is now written off, whatever its roles. A node without the role `storage` does not count as healthy while some segment lists it.

## Cost

Giving up a running node that has no storage reads every log's manifest. The write-off of such a node stands until it runs with the role again, and meanwhile concerns only the segments that it was a member of.

## Test

`WaitingIT.afterACrashOfAllANodeThatComesBackWithoutTheRoleStorageCanBeGivenUp` was written for it. In its first form, with three nodes, it failed without the fix at the refusal of `give-up`. It has since gained a fourth node, so that three storage machines remain.
In the tester's case on real nodes, `give-up` now worked while the node ran, and every receipted event was in the replay.

## Review

A tester who did not write the fix looked for false alarms on real nodes. A healthy node that had never stored, and a healthy voter without storage, were still refused with 409.
The first was then killed, given up, and started with the role `storage`. It became ready with no short segments, and was refused again. The first case was not repeated.
