# A publisher that could store nothing gave up on every shard

Status: partly fixed.

## How it showed

Two of three nodes were paused for 21 s, and the third was the publisher. Afterwards the overdue windows appeared with all 256 shards
missing, and stayed so. Pausing all three for as long gave complete results.

## Cause

`Publisher` counted towards `partial_after` whether or not the results log could take an entry. The empty result waited in the writer, and
became durable just as the groups came back.

## Fix

The wait starts afresh for as long as fewer than a quorum of the results log's storage nodes answer (`LogWriter.reachesQuorum`). No reader
could have seen a result in that time anyway.

That left the same bug with two disks that hang while their bookies answer probes. So a member also does not count if it has sat on an entry
of any of this node's logs for three seconds, and has synced none since. A publisher that writes nothing else to those members cannot know
that, and still gives the groups up for one window. What is left to try is a trial write to the results log's members before each partial result.

## Cost

After such an outage, a group that really is gone is given up `partial_after` later than before. A member whose disk has recovered
counts again at its next sync for this node, or after 60 s.

## Test

`PartialResultScenariosTest.noGroupIsGivenUpWhileTheResultsLogIsOutOfReach` and `noGroupIsGivenUpWhileTwoOfThreeDisksHang`.
`OpenFailoverBugsTest.aPublisherWithoutGroupsGivesNoneUpWhileTwoOfThreeDisksHang` is expected to fail.
