# Retired founders that all return from backups revive the past

Status: open.

## How it showed

All three founders have passed their seats on. They are restored from backups that are older than that, and started together while the real voters are down or cut off, or after they were removed.
They serve the old metadata under the cluster's id, so a reader at their addresses could get other results than the real cluster has published.

## Cause

Three whole disks that agree are exactly what the restore of a whole cluster looks like, and that must work. Only a message from a real voter tells them otherwise, and only until they have served.

## Fix

None yet. No file on those machines can tell the two cases apart, since all of them go back together. It would take a witness outside the backups, or an operator's word for every start of all voters. Neither was tried.
Until then, do not start the backups of retired founders where senders or readers reach them.

## Cost

None.

## Test

`FormerVotersTest.restoredFoundersThatTheClusterDoesNotReachDoNotReviveThePast` is expected to fail. `foundersThatHaveGoneTheirOwnWayDoTheRealVotersNoHarm` shows that the real voters keep their writes.
