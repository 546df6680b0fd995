# A revoked token stayed valid if two commands changed the file at once

Status: fixed.

Found by a tester of the clients, and independently by a tester of operations.

## How it showed

Three `magpie token revoke` commands were started together on one file, and all exited with 0. A real node still accepted one or two of those tokens, in all four rounds (P82, P84).

## Cause

Each command read the file, changed the list and renamed a new file over it. The last one undid the others.

## Fix

A command first creates a file beside it, whose name ends in `.lock`, and deletes that when it is done. The others wait for up to ten seconds, and then exit with 1 and name the lock.

A lock of the operating system would end with its process. But it needs a file that stays, and after one command with `sudo` the folder's owner could no longer open that.

## Cost

A command that is killed in the moment in which it holds the lock leaves it behind, and an operator must delete it.

## Test

`SecretsTest.aChangeToTheTokenFileUndoesNoneThatIsMadeAtTheSameTime` failed before the fix.

The second tester's case revokes four tokens at once, in three rounds. Before the fix 8 of the 12 stayed valid, and with it a real node refused all 12.

## Review

A tester who did not write the fix twice ran five revocations and five additions at once, beside a real node. Every revoked token got 401 and every new one 200. A lock that was left behind made the command exit with 1 and name it, and commands that failed left no lock.
An older fault showed in the build that was reviewed: if `--file` named a symbolic link, the command replaced the link and exited with 0, and the node still accepted the token.
