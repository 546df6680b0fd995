# A replaced process took its logs back from its successor

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in the simulation. A process and its replacement that cannot reach each other both run for up to 18 s, under the same epochs. When the replacement fenced a log, the old process
took it over again 200 ms later. Its next result would have been shown while the replacement, which had yet to learn of the fence, still vouched for the one before as the latest (P42).
The test shows the takeover. It does not show the stale answer.

## Cause

Only proofs asked whether the process [had been replaced](../voters/epoch-of-a-replaced-process.md). A new tenure did not.

## Fix

Each tenure asks the voters first, and fences nothing if a later run has signed.

That left a race: a process could stand still between the question and its fence. So it asks again after the fence, and writes nothing if it has been replaced. The successor is then fenced once, but its latest result stays the latest.
A successor that signs after the second question fences later still.

## Cost

Each takeover waits for two more round trips to the voters. We did not measure it.

## Test

`FailoverScenariosTest.aReplacedProcessDoesNotTakeItsLogBackFromItsSuccessor` and `TenureTest.aProcessThatIsReplacedWhileItFencesWritesNothing`.

## Review

A second engineer showed the race with the second test, and added the second question. Neither was tried on real nodes.

A third only read the second question, and found nothing. If it fails or says that the process is replaced, the new writer is closed before its first entry.
