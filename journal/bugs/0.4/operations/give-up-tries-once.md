# `give-up` failed when its node lost a connection to the voters

Status: fixed.

## How it showed

Found by the author of another fix: on crowded cores, `DamagedJournalIT` failed once because `give-up` got `CONNECTIONLOSS`. Its log was not kept, so a reviewer traced the cause by reading. Nothing was lost, and the command could be repeated.

## Cause

The node tried once to write the give-up to the metadata. An election, or a voter that is slow for 200 ms, can end its connection just then.

## Fix

The write is safe to repeat, so the node tries it for five seconds.

## Cost

If the voters stay out of reach, the command fails five seconds later.

## Test

`BadDiskTest.aGiveUpOutlastsALostConnectionToTheVoters` loses one write and one answer, and fails without the fix. The first failure could not be produced again.

## Review

A tester who did not write the fix produced the failure on four real nodes under load: kill the node that is no voter, pause the leader of the metadata, and give the dead node up at once.
At deac6ddc all 12 requests, in three elections, got 503 with `CONNECTIONLOSS`. At fa5d9afe all 12 succeeded within a second. The audit's judges found nothing wrong in either record, and the drill `give-up` kept its promises at fa5d9afe with seed 9650.

With two voters paused for four seconds, the command succeeded. When they stayed paused, it failed after about seven seconds, since the last try runs to its end. That is within the ten seconds that the command waits for an answer.

The node's health is checked once, before the first try, so a node that returns during the tries is still given up. That could happen before, but for a shorter time.
In one run with such a return, the cluster repaired itself and lost nothing. By reading, the node ends its own write-off in its next round of repair, and the simulation never gives a node up.
A give-up of a voter during an election, and a return together with a bad disk, were not tried.

## A second place

Found later, by reading. Before it gives up a running node that has dropped the role `storage`, the node reads the manifests, and it tried that once too. It now tries for five seconds, so such a command also fails that much later if the voters stay out of reach.
`BadDiskTest.aQuestionAboutANodeThatHasDroppedTheRoleStorageOutlastsALostConnectionToTheVoters` fails without that. No real node was seen to fail in this way.

A tester who did not write the fix read this second change. With two of three real voters paused, a `give-up` that had to read the manifests failed with 503 after 6 s. A connection that returns during the tries was not staged.
