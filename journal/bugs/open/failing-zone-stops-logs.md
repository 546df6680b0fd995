# A zone that lost packets before it died stopped logs

Status: partly fixed.

## How it showed

An outside tester of the core had one of three zones lose 15% of its packets for 8 s, and then killed its machines. Four to six groups stayed unserved until the zone returned (P74). Nothing was lost.
It showed on four and on five real machines, at the first to fourth loss. Our own run on five showed it at the fifth.

## Cause

A writer in the failing zone saw the members of other zones lag, marked them slow, and moved a second copy into its own zone. When that died, one member was left, and a takeover needs two.

## Fix

A writer now asks whose links are at fault. Probes need no disk, so a late one tells of the link. If all other zones have had a late probe within ten seconds, a zone whose machines all seem slow counts as fit (`Health.mayOnlySeemSlow`).
A slow disk behind a good link is still left at once, and so is one failing zone by the writers of the others.

## What was tried

| Way | Outcome |
|---|---|
| Let zones always count for more than slowness | Not built. One slow disk in a zone of one machine would slow every log. |
| Make the writer's own zone the last to get a second copy | Another developer built it. Five machines went on in 6 of 6 losses, but it could not cover four. Taken back. |
| Excuse a slow machine until three seconds after it was first found slow, unless it has synced since | Five machines went on in 6 of 6 losses, but four stopped at the first. By reading, a machine that the writer had left before the second zone was late could sync nothing, and so lost its excuse. |
| **Excuse it until it has been found slow for three seconds without a sync** | Four machines went on in 6 of 6 losses, and so did five. Chosen. |
| Let a takeover believe the one member that is left, since receipts took all three | Not built. That member may have been resumed, and have forgotten entries or a fence: the model loses an entry with `HEARD=1`. |

## Cost

While probes to all other zones are late, as they also are on crowded processors, receipts go at the pace of a slow zone that would have been left. One that syncs nothing is left after three seconds, where it took under one.

## What remains

A zone that is silent for a second counts as down, and one with a slow disk is avoided. The log then rightly has two copies in another zone. If that one dies before the writer has moved back, the log waits for it or for `give-up`, which [now costs nothing](../0.5/storage/two-old-disks-in-zones.md).
Packet loss can cause such a silence. In a run that logged each choice, it did so before 2 of the 6 losses, for up to two seconds. Neither stopped a log.

## Test

`FailingZoneTest` has the choice of members. Its first case failed before. `AllThreeTest.aLogGoesOnWithoutTwoMembersThatAreLostTogether` shows what remains, and is expected to fail.
