# A large disk that another program had filled was rationed at once

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading the fix for [the spent reserve](../../open/reserve-used-up.md), and then in a test. A large disk with 24 MB free called itself spent.
When another program fills the disks, each node deletes its ballast of 32 MB, which used to keep results on time for hours. With that fix they fell behind within a minute.

## Cause

A disk was spent with a sixteenth of its reserve left, which is more than the ballast on any file system above about 4.5 GB. The tests with real disks all use small ones.

## Fix

The part that is rationed is 12 MB at most, so a disk is never spent while it has more than 16 MB free.

## Cost

Large disks have less room for takeovers while they are spent.

## Test

`SpentReserveTest.theRoomThatTheBallastGivesBackIsUsedAtTheFullPace`. It can fail only where the tests' own file system is large.

## Review

Someone else worked out the thresholds, and found them right for storage's own writes. But the smaller margin was less than the voters' log needs, and on real nodes [that stopped the metadata for good](../voters/voter-log-takes-last-room.md).

## Review

A reviewer only read the thresholds, and found that they are as described.
