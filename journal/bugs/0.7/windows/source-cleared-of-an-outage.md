# An objective on one source was `met` over an outage of every node

Status: fixed in 0.7. It came from [naming the sources of doubt](../../../decisions/windows/doubt-by-source.md), and was in no release.

An outside test of answers killed all nodes for ten seconds. A source began meanwhile, and its exports were dropped. The windows were cut short, but an objective with a condition on that source read `met`, with no requests.

## Cause

A seal blamed the senders that its group knew to owe events. I had reasoned that a source which nobody knows goes unmarked anyway. But in an outage the mark that others cause is what covers it.

## Fix

A seal blames everyone if a fault of the cluster is within a minute of its windows, if senders are still backing off from one, or if batches may be delayed. A refused export counts as such a fault, since it may have had any source.

## Cost

For that long, a false backlog spoils every answer again. A sender that can get its own exports refused can bring that about.

## Test

`CutShortScenariosTest.aFaultMarksTheAnswersAboutASourceThatNobodyHasHeardOf`.
