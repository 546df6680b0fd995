# Two voters found holes in their logs after a plain restart

Status: open, and not traced. It was seen once, in a run of the tests on a machine that was badly short of CPU.

In `VoterSearchTest.oneBadDiskLosesNoCommittedWrite`, seed 0, three new voters were stopped and started again. Two then said "its log has holes", and all three waited. No disk had been harmed yet. The files were not kept.

Other tests of that run could not elect a leader for minutes. So one guess is that terms which fail while followers catch up can leave a log that its chain of epochs does not fit. Whether 0.4.0 does the same is not known.

Fifty such restarts beside 60 busy threads on four cores did not repeat it. It has no test that fails every time.
