# A restored founder that started last never found the cluster

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`FormerVotersTest.restoredMachinesAskTheMembersThatTheyKnowBeforeTheyServe` timed out once on a busy machine, with a founder that neither served nor gave up its seat.
It does so every time if only one of the restored founders is started.

## Cause

A voter asked the other members for heirs only after it had heard enough voters. If another founder had found its heir and left by then, it waited for that one for ever.

## Fix

A voter also asks for heirs while it waits.

## Cost

A voter that waits asks each other member twice a second.

## Test

The same test, with one restored founder.

## Review

Someone else only read the fix, and found no fault.
