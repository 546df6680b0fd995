# In a group with many live sessions, a large sender's loss left windows unmarked

Status: fixed in 0.7. More senders are followed, and one that is not affirms nothing.

An outside test of the core filled a group with 3,700 small senders on heaps of 512 MB. A sender with half of all traffic then dropped events and died. Windows had 50,013 of 99,716 events, and no mark.

## Cause

The progress of live sessions had 8% of a group's memory for sessions, first come, first served. A session without it passed for one without watermarks, whose silence affirms each window.

## Fix

Beyond its share, progress now has half of the room that sessions and spans do not use. When they want it back, the lightest sessions give way. The roster doubts a session without progress as one that backs off.

Three simpler ways failed.

| Way | What happened |
|---|---|
| Follow every session, whatever it takes | `SessionMemoryTest` found the table 5% over its budget. |
| Charge each session for a progress, live or not | A sixth to a quarter fewer silent sessions fit, by calculation, and two tests of spools' sessions were refused. |
| Admit a new session only if it can be followed | `SessionBudgetTest` found a fleet with its restarts refused. |

Doubting every session without progress, and nothing else, was not built. It would mark every window of a group with over 13,000 live sessions.

## Cost

A group admits as many sessions as before. On a heap of 2 GB it follows about 26,000, by calculation, where it followed 13,000. With more, its windows are marked once the others have 1% of the events.

## Tests

`SenderProgressTest.aLargeSenderIsFollowedThoughSmallOnesHaveFilledTheGroup`, and the two tests after it.
