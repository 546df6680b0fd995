# A stream never got past a result that was given up

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A reviewer found it by reading, and a test of the API then showed it. A stream broke off at a window whose result is lost. A reader that resumed after its last result
met the same window again, until that expired. So `magpie top` would stall. It takes two bad disks and a `give-up` to lose a result.

## Cause

[The fix that keeps such windows from being published again](published-again-after-give-up.md) answers 410 for them, and `EventStream` ended at any refusal.

## Fix

For a window that gets 410 although it has not expired, the stream sends an event of the type `lost`, and goes on. So every window still has one event, and the ids have no gap.
To skip such windows in silence would have been simpler, but a reader could not have told that from a fault.

The Java feed accepts a gap between two results only if the stream has called each window in it lost. `top` names those windows, `verify --follow` reports them as not checked, and the dashboard shows an alert.
The dashboard also narrows a range that fails until it has found the lost windows, so that its charts show the others.

## Cost

The stream has a second type of event. A browser's `EventSource` does not hand it to `onmessage`, but a script that takes every `data` line for a result must now look at the type.
A long run of lost windows is read one by one. A range of results that includes one is still broken off there, with a line that says why.

## Test

`ResultsTest.aStreamThatIsResumedAtALostResultGoesOnAfterIt`, `aStreamNamesEachLostResultInItsPlace` and `aResultThatIsOutOfReachIsNotCalledLost`;
`ClusterApiTest.aFeedGoesOnAfterResultsThatAreCalledLostAndAfterNoOtherGap`; and on real nodes `DamagedJournalIT.noWindowIsPublishedAgainAfterEveryCopyOfTheResultsIsGivenUp`
and `DashboardIT.lostResultsAreNamedAndTheOthersAreShown`.

## Review

Someone else read every way to a 410. A result that is trimmed, out of reach or later in the same page is not called lost. One that returns with a node that was given up can be read again, though a stream has called it lost.
The messages of `top` and `verify --follow` now have tests, in `VerifyCommandTest`, and were right.
