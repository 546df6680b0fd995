# A removed host was installed again, with its old tokens

Status: fixed.

## How it showed

Found by a tester of the operator's tasks. A host was removed and taken off the list, a token was revoked, and `setup` was run again. The documented loop over its folders then installed the removed host too.
That node joined as a new member, and accepted the revoked token (P82, P84).

## Cause

`setup` only created and overwrote folders. That of the removed host kept the files of its day.

## Fix

`setup` deletes each folder under `hosts` that has an `install.sh` and whose host is not in the list, and says so.

## Cost

Files that an operator has put into such a folder go with it. The node's certificate stays among the secrets, and stays valid.

## Test

`SetupCommandTest.aHostThatIsTakenOffTheListCannotBeInstalledAgain` fails without the fix.

## Review

A tester who did not write the fix read it, and ran the case that first showed the bug on real nodes, which passed. Nothing else was tried.
