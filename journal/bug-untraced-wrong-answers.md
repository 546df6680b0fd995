# Three wrong answers on crowded processors are not traced

Status: open. Found by recorded fault runs. None has a test that fails every time.

- In one torture with full disks, a window with 240,664 events lacked 60,077, and was not `cut_short`. The load may have broken its own watermarks, but that was not shown. So [the judge](cut-short-by-one-rule.md#the-tortures-judge) does not excuse it, and `TortureIT` fails if it happens again.
- In four runs, the Python or the Node client dated some events 250 to 410 ms after the time that the checker had noted, also without a fault. The checker's own thread may have stalled between the two readings.
- In one simulated run without a fault, empty windows stayed `cut_short` for over 40 s after their senders had stopped. `SuspectScenariosTest.aSilentRegionIsRememberedThroughEmptyWindowsAndARestart` failed for that, and passes again with other random numbers.
