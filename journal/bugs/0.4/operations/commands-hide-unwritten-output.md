# Commands exited with 0 although their output could not be written

Status: fixed.

Found by a tester of the clients, and confirmed by the one who fixed it.

## How it showed

Suspected by a tester of the clients for `top` and `rollup`. A test with a broken writer showed it for those and for `verify`. A script would take an empty or cut file for the answer.

## Cause

Java's `PrintWriter` swallows errors until it is asked. Only `top` asked, and took every error for a reader that had seen enough.

## Fix

The entry point asks after every command that has succeeded, and then fails with the system's reason. It does not throw at the failed write, since that could stop a command halfway through a change to the cluster.

## Cost

A pipe whose reader has left now gives the status 1 too, without a message. A command that changes something can exit with 1 although the change was made.

## Test

`VerifyCommandTest.aCommandFailsIfItsOutputCannotBeWritten` failed before the fix in all four cases.

## Review

A tester who did not write the fix sent the output of `status`, `top`, `top --once`, `regions`, `verify`, `--help` and `--version` to a full device, beside real nodes. Each exited with 1 and the reason. So did `status` with a closed output, and `top` exited with 1 when its reader left.
`verify --follow` asks only when it ends, so it goes on checking when its output is full or its reader has left.
