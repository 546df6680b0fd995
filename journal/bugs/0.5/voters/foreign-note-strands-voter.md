# An earlier cluster's note could keep a voter out for good

Status: fixed. Found by CI on a crowded machine, where `FormerVotersTest.anEarlierClustersNoteKeepsNoVoterOut` failed.

## How it showed

After a restart of all, two voters waited for the third. That one ran no voter, and gave no reason.

## Cause

A node with an empty folder believes its `.retired` note until it finds a cluster. It also saved the note's seats in its folder at once. When the cluster turned out to be another one, it took its seat back and saved again.
A stop between joining and that second save left the earlier cluster's handover in the folder. The next start ignored the note, but nothing ever doubts saved seats.

The test stopped it that early because a node that had a seat, but no voter yet, gave no reason and so seemed to serve.

## Fix

A node with such a note saves no seats until it has heard which cluster it is in, nor a list that it has taken back since. The note is on disk meanwhile. A node whose voter has not begun says that it is starting.

## Cost

None.

## Test

`FormerVotersTest.anEarlierClustersNoteLeavesNoSeatsInTheDataFolder` makes the folder of such a stop. Without the fix it fails with the same three answers as in CI. The failed run left no log, so the order of its events is inferred. It was not tried on real processes.
