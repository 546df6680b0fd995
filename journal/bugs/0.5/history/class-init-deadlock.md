# Two threads hung for ever in the initializers of two classes

Status: fixed.

## How it showed

An outside check looked for the cause of two failures of `TortureIT`, in which a node reported stuck compute threads before any fault.
A program with two threads, of which one first used `SuspectSummary` and the other `SuspectRecorder`, hung in 9 of 11 runs.

That this is what failed the torture is likely, but not shown. Nodes do enter the cycle from both ends, and the symptom fits. But none hung in 76 starts, and the failed runs left no thread dump.
A failed end-to-end test now prints its nodes' threads and last log lines (`NodeReports`), so another failure can be traced.

## Cause

`SuspectSummary.NONE` made a recorder, and a constant of the recorder called a static method of the summary. The JVM locks a class while it initializes it.
`Gauge` had a second cycle: an interface with default methods, whose constants implemented it.

## Fix

That method and those constants moved to classes of their own. It costs nothing.

## Test

`InitializerCyclesTest` looks for cycles among all of Magpie's static initializers. Without the fix it named these two.

What first showed the bug was run again on real processes, once, and no longer shows it.
