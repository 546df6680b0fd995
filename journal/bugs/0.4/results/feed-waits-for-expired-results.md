# `top` waited for ever for results that had expired

Status: fixed.

Found by a tester of the clients, and confirmed by the one who fixed it.

## How it showed

Suspected by a tester of the clients, and shown with a scripted node. A reader that was paused for longer than `results_retention` never got another result.

## Cause

A node resumes a stream with the oldest result that it keeps. The client's `ResultFeed` took that for a stream with a gap, and asked again for the same window, on every node.

## Fix

The first result of a resumed stream may be later than the one that was asked for. A gap anywhere else still makes the feed ask again. `top` and `verify --follow` name the windows that they have missed.

## Cost

A caller of `ResultFeed` can now see a gap where results have expired, and not only where they are lost.

## Test

`ClusterApiTest.aFeedGoesOnWithTheOldestResultThatIsKeptWhenItResumes` failed before the fix.

## Review

A tester who did not write the fix paused `top` for about 40 s beside three real nodes that kept results for 8 s and were killed in turn. It went on and named just the 11 windows that it had missed. Another `top`, which was not paused, showed 54 windows without a gap.
A paused `verify --follow` met expired events first, and failed as it should. Its own leap over expired results, and the torture's use of the feed, were only read.
