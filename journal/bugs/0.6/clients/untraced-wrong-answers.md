# Two of three wrong answers on crowded processors are not traced

Status: probably fixed in 0.6. [False watermarks](../../../decisions/clients/honest-watermarks.md) and [a slow greeting](slow-greeting-misdates.md) fit the two cases, but those runs cannot prove it.

In 0.5.0 it was: open. Found by recorded fault runs. None has a test that fails every time.

- In one torture with full disks, a window with 240,664 events lacked 60,077, and was not `cut_short`. The load may have broken its own watermarks, but that was not shown. So [the judge](../../../superseded/cut-short-by-one-rule.md#the-tortures-judge) does not excuse it, and `TortureIT` fails if it happens again.
  That cause is now closed for lacks of over a tenth: a sender in doubt whose batches miss their window [is judged by its count](../../0.5/windows/paused-node-overflow-unmarked.md) (`RosterTest.oneThatFallsBehindItsOwnWatermarksInDoubtOwesWhatItsCountLacks`).
- In four runs, the Python or the Node client dated some events 250 to 410 ms after the time that the checker had noted, also without a fault. The checker's own thread may have stalled between the two readings.
- In one simulated run without a fault, empty windows stayed `cut_short` for over 40 s after their senders had stopped. `SuspectScenariosTest.aSilentRegionIsRememberedThroughEmptyWindowsAndARestart` failed for that, and passes again with other random numbers.
  This one was the test's doing. Simulated senders go on repeating answered batches, as if they had no answer, and that rightly keeps them in doubt. It failed with 1 of 30 seeds, and with none of those 30 once the senders really stopped.
