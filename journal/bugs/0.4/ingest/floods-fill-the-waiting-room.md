# Several floods left a lighter source no room to wait

Status: fixed.

Found by a reviewer of earlier fixes, and confirmed by the one who fixed it.

## How it showed

It was suspected by a reviewer of [the fix for one waiting flood](waiting-flood-fills-the-port.md), and then shown in a test. Three sources sent bodies of 2 MB until they were refused.
A fourth, which had one body under way and nothing waiting, then got 429 for its second (P67). So did a light token beside two tokens that flooded under many names.

## Cause

The `Pacer` shares its waiting room out by thresholds: a source may hold seven times what stays free. So k floods leave at most 1/(7k + 1) of it, which on a heap of 2 GB is under 1 MB for three.
A body that did not fit was refused, however little its source held.

## Fix

A waiting body has cost nothing yet, so its room can be taken back. When a body finds no room, the newest waiting bodies of a heavier sender get 429 in its place, until it fits.
That sender is the largest source of the largest token, or else of the newcomer's own token. It must hold more than the newcomer would, so two floods cannot push each other out in turns.

## Cost

A flood's body can get 429 after it has waited for a while, and not only at once or after five seconds. A body that finds no room costs one pass over the senders that have something waiting.
The room is compared by what waits at that moment. So a source with one very large body is still refused beside many sources that each have less waiting.

## Test

`PacerTest.floodsThatFillTheWaitingRoomGiveWayToALighterSource` and `aTokenThatFloodsUnderManyNamesGivesWayToALighterOneAndTakesNothingFromIt` both failed before the fix.

## Review

A tester who did not write the fix flooded a real node from three sources for 40 s. Of 18 million events none was lost or doubled, and the `Pacer` refused only the floods. But the build before the fix did the same, so the run does not show that the fix is needed.
With either build, one of the light source's 36 to 38 requests got 429 from the limit on bodies that are still arriving. That is [a bug of its own](../../0.5/windows/arriving-floods-refuse-light-sender.md).

## Later

[Credit](../../../decisions/ingest/flow-control.md) has replaced the `Pacer`. That entry says where these tests went.
