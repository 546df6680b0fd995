# After a publisher had hung, standbys slowed the new owners down

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`FailoverScenariosTest.aPublisherWhoseComputeThreadsHangLosesItsLog` failed after an unrelated change. With 16 seeds, its latest result took 7.5 to 11.4 s, before that change as after it, and 11 s are promised (P60).

## Cause

The hung node loses its logs after about 5.4 s, and the new owners of its groups make their parts again from the log. The other groups' parts come at once, so the new publisher took these for late, and asked the standbys to make them too.
Each remaining node then did the other's replays beside its own.

## Fix

A new publisher that finds results over 3 s late asks no standby in its first 3 s. The same seeds now take 6.5 to 8.4 s.

That keeps the promise. The old test demands 8 s and is unchanged. Its two seeds meet that, but three of the other 14 do not, where 13 of 16 did not before.
That had [a cause of its own](../results/oldest-part-made-last.md), which is now fixed.

## Cost

If an owner is slow just then for another reason, its part may come 3 s later.

## Test

`FailoverScenariosTest.standbysDoNotCompeteWithTheHeirsOfAPublisherThatHung`.

## Review

Someone else only read the fix. Its 3 s count from the window's end and not from the grace, so with a grace of over 3 s even a punctual new publisher may ask no standby at first, at the stated cost. The old test's limit of 8 s is unchanged, and a shift of the seeds can still fail it.
