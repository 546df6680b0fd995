# Results stayed late for a long time after full disks had been given room

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation, the disks were spent for 20 minutes with windows of one second, and were then given unlimited room. After 80 s the results were still over eight minutes late, although Magpie promises that they are on time within 90 s.

## Cause

[The pace of a catch-up](../results/catch-up-takes-last-room.md), ten results a second, lasted as long as the rationing had, however much room there was.

## Fix

That pace now lasts for 30 s at most. Afterwards the publisher keeps to it only while the disks are below their reserve, as it does with any backlog.

Dropping the pace altogether was tried first. On the simulation's tiny disks the burst then took the last room before the disks could report it, and two scenarios stopped for good.

## Cost

None. A backlog of many days still takes as long as it would after any outage of that length.

## Test

`SmallDiskScenariosTest.resultsAreSoonOnTimeOnceTheDisksHaveAmpleRoomAgain`.

## Review

Someone else only read the fix, and found no fault. Each new spell starts the 30 s again, and the publisher's own pace holds for as long as the disks are below their reserve.
