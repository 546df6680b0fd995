# A retired founder's old disk revived the past under the cluster's id

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

All three founders had passed their seats on. Two were erased, and the third had died before it heard of that. Started together, they served the old metadata, took logs over, and published other results.

## Cause

They asked only each other, and two empty voters were enough to back the third.

## Fix

A quorum plus one allows for one bad disk, so once any of them has served, only one empty voter counts. All three wait, and say why.
The erased founders now also keep [a note of their retirement](../../terms/restored-founders-revive-past.md), and take no seat at all.

## Cost

A cluster that really loses two voters' disks at once now waits for `give-up`. Before, it went on with whatever the third had.

## Test

`FormerVotersTest.twoEmptyVotersDoNotReviveTheDiskOfTheThird`.

## Review

Someone else read the count of empty voters for first starts and for five voters, and found no case in which it stops a cluster with good disks.
Three old backups are [another bug](../../terms/restored-founders-revive-past.md), with its own tests.
