# A restore before `upgrade --finalize` stored summaries that 0.4.0 cannot read

Status: fixed. Found by an outside test of a half-upgraded cluster.

A backup with doubtful spans was restored into a cluster that was still in format 9. After going back to 0.4.0, each range that touched those windows got 503, in 2 of 2 runs.

A summary's doubts belong to format 10. The restore checked the format for slices and long plans, but took any summary that its own release could read.

The command now refuses such a backup before it sends anything, and so does the node for each piece. Both name `upgrade --finalize`. The command decodes each summary once more for that.

`RestoreCommandTest.doubtfulSpansAreRestoredOnlyWhenThereIsNoWayBack` failed without the check.
