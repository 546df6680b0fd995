# A publisher that could store nothing gave up on every shard

Status: fixed.

Found by the checks from outside of commit d1b29dd.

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
of any of this node's logs for three seconds, and has synced none since.

A publisher that owns no group writes nothing while it waits, and so still gave the groups up for one window. Once a group has been silent for
a quarter of `partial_after`, it now sends the open ledger's marker again each second, to the members that have synced nothing lately
(`LogWriter.tryDisks`). The marker is the same entry as before, so no copy changes, but the member must sync to answer. No group is given up
while a quorum has yet to answer, and a member that lags beside a faster one counts as slow, so that the log leaves it if it can.

## Cost

After such an outage, a group that really is gone is given up `partial_after` later than before. A member whose disk has recovered
counts again at its next sync for this node, or after 60 s. While a group is silent, each member of the results log syncs up to one
more small entry a second.

## Test

`PartialResultScenariosTest.noGroupIsGivenUpWhileTheResultsLogIsOutOfReach` and `noGroupIsGivenUpWhileTwoOfThreeDisksHang`.
In the same class, `aPublisherWithoutGroupsGivesNoneUpWhileTwoOfThreeDisksHang` and `hungDisksThatTheResultsLogCanLeaveDelayNoPartialResult`.
`LogWritingTest.trialWritesChangeNothingInTheLog` uses real bookies.

## Review

A second reader added the trial writes, and saw the scenario of a publisher without groups fail before them and pass afterwards. That case has not been run on real nodes.

A third found that the fresh wait [puts partial results off](outage-puts-partial-result-off.md) beyond what is promised. It now begins only after an outage of over 2.5 s.
