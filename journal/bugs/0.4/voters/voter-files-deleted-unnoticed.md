# A voter went on voting into a log that was deleted

Status: fixed.

## How it showed

Found by a tester of the core promises. A running node's data folder was emptied. Its storage repaired itself, and `magpie status` showed no short segments (P65). Then all nodes crashed, and another lost its disk.
Two voters now had no database, so the cluster waited for `give-up` (P59). Nothing was lost.

## Cause

Writes and syncs of an open file succeed after it was deleted. The voter made its folder again to note what was committed, and never looked for its other files.

## Fix

Twice a second, a voter that serves looks whether the file of its epoch is there, and a log if it has one open. If not, it fails as after a failed write. It then starts again, and copies the data from the leader.
A single voter goes on, since its memory is the last copy.

## Cost

One listing of a small folder twice a second. If the folders of all voters are emptied at once, the metadata is now lost at once, and not at their next start.
The check does not find the loss of only some logs or of the snapshots. [A later fix](voter-loses-some-files.md) does.
Since [another](all-voter-logs-deleted.md), a voter that has lost all its logs but not the file of its epoch takes a snapshot, and no longer starts again.

## Test

`DeletedFilesTest.aVoterWhoseFilesAreDeletedAsItRunsCopiesThemAgain` fails without the fix.

## Review

A tester who did not write the fix emptied the folder of each running voter in turn, on real nodes under load. Each copied its database again, and nothing was lost in a crash of all with one more lost disk.
But the first version of the fix did not write the files `voters` and `identity` again. With two seats passed on and all three folders emptied so, the next start of all found no quorum.
With all three passed on, the voters founded a new cluster, and the nodes refused to start because their storage held the old one's data. Both runs passed if each node was stopped to be emptied.
That has [been fixed since](emptied-folder-loses-list-of-voters.md).
