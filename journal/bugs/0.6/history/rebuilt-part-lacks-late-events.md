# A part that was made again from the log had no late events

Status: fixed in 0.6. A recorder takes the log's entry itself, and reads the format from it.

Late events are recorded only from entries of format 11. The owner and the standbys switched that on with a separate call, and `SealedParts.replay` did not.
So a part depended on who made it. After a takeover, a window could be stored without its late events. Ranges then gave a lower bound, and did not list the windows that those events belonged to.
A review of the code found it: 13 of 606 windows with redated events were affected in 50 simulation seeds.

The simulation had accepted any answer that called itself inexact, and so saw nothing. It now demands two things.
Each summary that is stored with its result records all its redated events, unless they were logged in format 10. And a rollup or a series is exact unless it has a reason that the manual names.
The first check failed in 4 of 30 seeds before the fix.

A second call in the replay would have fixed this one caller. Instead the switch is gone: `WindowRecorder.add` takes the entry, so no caller can leave out its format.
