# A new owner whose takeover kept failing held its log for 12 s

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In `audit/drills.py certificates --seed 5204`, at commit a0aa280e, a node's certificate ended just after it had been handed five groups. Its old connections lived on, and new ones failed.
It could not open those logs, and kept them for about 12 s. With that one node at fault, results were partial and one took 13.5 s (P60). Nothing was lost or wrong.

## Cause

An owner that did not serve its log was excused for 12 s, since the cause might be the storage that all nodes share, and moving the log would then start a fight. Results become partial after 8 s.
The same excuse covered three more cases: a takeover that never ended, for which the 12 s began only when it gave up after 20 s; a thread that hung in the recovery; and a new owner that its standby had never heard.

## Fix

Only another node's try tells whether the cause is shared, so one standby gets that try early. `OwnedLogs` counts one time, from when the node got or last served the log until it has fenced it, whatever fails meanwhile.
Beyond two seconds that is a stall. A node that took the log from an owner that did not serve it has 12 s, as before. A replay may still take as long as it needs, if its thread comes round.

A standby that can open none of its own logs counts as stalled itself, so slow storage after a crash of all nodes moves nothing. And only a standby that has just started waits for an owner that it has never heard.

The drill `certificates` with seed 5204 now keeps every promise, in one run. Whether a handover meets the certificate's end in it is a matter of timing.

## Cost

If shared storage keeps a log from being opened for over about 3 s, or 6.5 s on full processors, the log can move once more than before, and its owner goes on probation.

## Test

`FailingRecoveryScenariosTest`. Its four scenarios with one faulty node fail without the fix, and the others show that no fight follows. `FailoverRulesTest` takes out each of the new rules.

`FailoverScenariosTest.aReplacedProcessDoesNotTakeItsLogBackFromItsSuccessor` relied on the bug: it demanded that an owner keep a log which it could not open for 4 s. It now keeps the standbys from claiming meanwhile, and asserts the same.
`aNewOwnerThatCannotFenceSoonLosesItsLog` now allows 2.8 s instead of 4, since the new rule alone would meet the old limit.

## Review

A second engineer made logs slow to open on every node, and found [a fight that never ended](slow-opening-starts-fight.md), which is now fixed. That engineer read the two changed scenarios, and found them as strict as before.
