# A backup sought its oldest summary by folding the last 400 days

Status: fixed.

## How it showed

A review of the tests saw by reading that a past with over 20,000 regions fails the whole command. A tester of the operator's tools found that older history is silently left out: a rollup of 402 days ago had 0 of its 100 events after a restore.

## Cause

One request for the longest allowed range was to tell where the summaries begin. That is neither the history's age, nor sure to be answered.

## Fix

The oldest hour and the oldest window are found by halving, with requests for one hour or one window. A request that fails is noted, the run goes on, and it ends with exit status 1 and the windows' times.
An hour that the cluster refuses is still folded from the folder's own windows, if it has them.

## Cost

While storage cannot be reached, a run tries each window and waits for its refusal, where it used to stop at the first.

## Test

In `BackupTest`: `aPastWithMoreRegionsThanOneAnswerMayHaveIsBackedUp`, `historyThatIsOlderThanTheLongestRangeIsBackedUp` and `aSummaryThatTheClusterRefusesIsNamedAndHoldsUpNoOther`. All three failed with the commands of 0.4.0.

## What the fix broke

A tester of the fix saw a run exit with 1 for windows before the cluster's first. A small node had refused the first hour, and the command had folded it, but compared with the whole UTC hour. It now asks only from the first window on.
By reading, a first run that went on after a failure also marked its folder as finished, so that `restore` took it. It no longer does.
`BackupTest` has `aFirstHourThatTheClusterRefusesIsFoldedFromItsWindows` and `aFirstRunThatFailedDoesNotSpendAClustersOnlyRestore`.
