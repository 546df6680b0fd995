# A large result could not be read from a node with a small heap

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A lawful result can have 15 MB. A node cut its reader off after a few megabytes, every time, if that was more than 2% of its heap (P7).

## Cause

The whole answer was written to the connection at once, and all that the socket did not take was charged to the budget for unread answers.

## Fix

An answer or a piece of a stream over 256 KiB is written in slices, as its reader takes them. Its array is charged once for all its readers, and the largest such array is always allowed.
Without room, readers that have taken over a second are broken off, oldest first. If that is not enough, the answer is 429 before any byte.
My first version only refused, which let a few slow readers keep out every prompt one.

## Cost

A large answer is copied once more. A node may hold one answer beyond its shares.

## Test

`ResultsTest.aResultThatIsLargerThanThePortsBufferReachesAllItsReaders` and `aSecondSuchResultIsRefusedUntilTheFirstIsRead`, and `LargeAnswersTest`.

## Review

Someone else broke ranges off for lack of room. One whose reader had to give way got no `BROKEN OFF` line, and one whose next piece found no room named the window after that piece, so that resuming there would have skipped results.
Both now end in a mark that names no window. See `ResultsTest.aRangeWhoseReaderHadToGiveWayIsMarkedAsBrokenOff` and `aRangeThatFindsNoRoomIsMarkedAsBrokenOffAndNamesNoWindowThatWasNotSent`, which failed before.
