# After a long outage of the network, results were empty that could have been complete

Status: fixed.

## How it showed

Found by a tester of the failover, on three real nodes with windows of a second. All packets between the nodes were dropped for 24 s. In each of two runs, some 20 results then lacked every shard for good. An earlier version had published them complete and late. No event was lost.

## Cause

A fix caused it. To [keep partial results punctual](outage-puts-partial-result-off.md), the publisher gave silent groups as little as 2.5 s after a long outage of the results log.
The groups' writers had given up during the outage, and needed the voters to open their logs again, while the publisher's idle writer went on. The voters were back 3 to 5 s after the storage.

## Fix

That part of the fix was undone. After an outage of over 2.5 s, every group gets the whole of `partial_after` again.
To wait longer only while all groups are missing, or while the publisher has no session, was weighed. Neither would help the groups of one node that returns later than the others.

## Cost

The older bug is open again: after a long outage, a partial result can come later than promised. A group that needs more than `partial_after` from the log's return is still given up.

## Test

`ResultsLogOutageScenariosTest.groupsThatReturnLaterFromTheSameOutageAreNotGivenUp`, for the groups of one node and of all.

## Review

A tester who did not write the fix cut all links of three real nodes for 24 and 24.5 s, cut their peer and storage ports for 12 s, and paused them all for 12 s. All 95 results were complete. The voters now also return sooner, so these runs do not single this fix out.
By reading, the two tests that are now expected to fail have kept their bodies and limits, and no other test was weakened. They guard nothing until the older bug is fixed again.
