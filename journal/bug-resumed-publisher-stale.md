# A publisher that is resumed from a snapshot names an old result as the latest

Status: partly fixed.

## How it showed

A tester who wrote none of the code resumed the publisher's process with CRIU, among five real nodes with four copies and five voters. It had published nine more windows since the snapshot, and nobody had taken its log.
For 6 s it and one other node gave the old window as `latest`, and 404 for the nine (P42). A shorter run showed it in two resumes of three, for 1 and 4 s. Nothing was lost, and no result changed. 0.3.0 has the same code.

## Cause

A publisher confirms its latest window by proving that its epoch is current. A resumed one has the same epoch and an older window. The copies outvote it only when it writes.

Its storage noticed the resume within a second and closed its writers. But the publisher learned of that only at its next append, and went on confirming until then.

## Fix

A publisher whose writer is closed now confirms nothing, and ends its tenure. We first did only the former. The tester then saw results stop for over three minutes, in one of about 35 resumes:
the publisher waited for parts that the groups had dropped, so it never came to the append that would have failed.

With both, the tester's reproduction of the hang went on in four resumes of four, each time through the new end of the tenure.

What remains is the time until its storage notices, which takes one mark. The tester saw that in three resumes of eight, for about a second. A publisher without the role `storage` notices only at its next append.
A hypervisor that [tells the machine](vmclock.md) ends it for the other nodes, whose questions then halt it.

A whole fix is possible with four copies, and is not built: the proof must also ask three members whether they hold an entry beyond the writer's end. That needs a read which does not fence and which tells "none" from a failure, and `latest` would then get 503 while the results log is out of reach.
Recording each window in the metadata before it is shown would do too, but would [put the voters on a result's path](reserved-windows.md).

## Test

`PublisherTest` has the two parts that are fixed. The rest has no test, since the simulation cannot resume a machine.
