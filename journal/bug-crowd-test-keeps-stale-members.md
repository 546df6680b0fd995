# A test waited for connections to members that the writer had left

Status: fixed.

## How it showed

Found by a full run of the tests at commit 8fdb9e89. `CrowdTest.aWriterIsConnectedToItsMembersAloneAndOneThatBreaksButStaysPresentIsReplaced` waited a minute in vain for the writer to be connected to its members alone.

## Cause

The test was wrong. It noted the members once, and then waited for the other connections to close, which takes five seconds. If a member is silent for a second meanwhile, the writer rightly moves to other members, and is never again connected to just the first ones.

With one member's link held for 1.5 or 3 s, that happened in four runs of four, and the writer was then connected to exactly its new members. With 0.7 s or less it happened in none of eight.
The failed run did not record the members, so that it had this cause is an inference.

## Fix

The test compares the connections with the members of the moment, as its last line always has, and breaks one of those. Its limits and its load are unchanged.
It no longer demands, by the way, that the members stay the same for those five seconds.

## Cost

None.

## Test

That one.
