# A node whose log output blocked could not take over

Status: fixed.

Found by a tester of the core, and confirmed by the one who fixed it.

## How it showed

A tester of the core suspected it, and the author showed it on three real nodes. The standard error of n1 was a full pipe, and n3 was killed.
Results stopped for about ten seconds, and were then partial until the run ended.

## Cause

Each thread wrote its own lines, and waited for as long as the output did. A node logs little until something fails, so it seemed healthy until it was needed.

## Fix

`LogOutput` writes on a thread of its own. A caller still waits for its line, so that the last line before a crash is written. Once a line has taken 500 ms, nobody waits until the output has caught up.
Up to 1 MiB of lines is kept meanwhile. The rest is dropped, and a later line says how many. In the same run with full pipes on both survivors, results stayed complete.

## Cost

Each line is handed to another thread. While the output is blocked, lines can be lost, those of the audit log among them. A configuration of Logback that replaces the shipped one does not have this protection.

## Test

`LoggingTest.anOutputThatBlocksHoldsNobodyUpAndWhatIsLeftOutIsCounted`. Without the fix, its logging never ends.

## Review

A tester who did not write the fix started three real nodes whose standard output and error were full pipes. They became ready, and results stayed complete through a kill and a clean stop, which took 1.3 s. An output that is only slow was not tried.
