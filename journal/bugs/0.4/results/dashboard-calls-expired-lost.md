# The dashboard called a result lost that had only expired

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and then shown in a browser whose node answered as it does for a result that expires while it is being read. The page said that a result was lost on disks that had been given up.

## Cause

[The fix for streams at lost results](stream-stops-at-lost-result.md) took any 410 for a range of one window as a loss. A range is cut to what is kept when it begins, but a result can expire before it is read.

## Fix

The page calls a result lost only if the node's answer says so. Otherwise it shows the window as one that has no result.

## Cost

The page depends on the last words of that answer. `DashboardIT.lostResultsAreNamedAndTheOthersAreShown` fails if they change.

## Test

`DashboardIT.aResultThatExpiresWhileItIsAskedForIsNotCalledLost`.

## Review

Another engineer only read the fix, and found no fault. The refusal of a lost result is the only one of a range that ends in those words.
