# A sender that tried the failed node again missed its window

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A change to the publisher gave the simulation's seeds other stories, and one repetition of
`throughOneFaultAtTheCloseNothingIsRedatedAndTheResultIsSoonOut` then had two redated events. The code before that change failed in the same
way in one of 216 further seeds.

## Cause

After a takeover, a sender that is behind got only the grace from then. The simulated sender picks any node for each try, and in the run
that we traced it picked the dead one five times in a row.

## Fix

Such a sender now gets 400 ms more, which is how long a client waits for a silent node.

The first fix gave that time only in the groups that saw another log change hands, and 3 of 700 seeds still failed. Each of them had sealed
600 to 700 ms after the claim, and not after 900. A group that was itself taken over did not count its own takeover, and now does. A punctual
sender whose watermark is behind is also [awaited for longer](stranded-senders-redated.md).

## Cost

After a takeover, a window for which a sender is behind may close 400 ms later.

## Test

`WatermarkScenariosTest.throughOneFaultAtTheCloseNothingIsRedatedAndTheResultIsSoonOut`, and
`SealPolicyTest.aNewOwnerGivesSendersAsLongToLeaveTheFailedNodeAsTheOtherGroupsDo`.

## Review

A second reader did not accept the remaining failures as bad luck, traced them, and found the gap that is described above.
