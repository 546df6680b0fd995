# Sparse senders without watermarks mark whole windows after a fault

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: open. Two promises conflict.

Found by a review of eased tests. The reference had been given a row that allowed these marks, and the judge an excuse for two more windows.

## How it showed

A takeover whose backlog arrived is promised to mark nothing. Without the excuse, 20 of the 80 runs with sparse or ticking senders among seeds 14000 to 14199 had one to three false marks. Of those, 17 had exporters.
None of the 80 had an unmarked short window. At least one of the 20 had [another cause](../0.5/ingest/retries-pass-for-shared-name.md), which is fixed.

## Cause

A silence that reaches back to a fault is owed in full, though it may be chance.

## Why no rule keeps both promises

Take a sender without watermarks whose events come at random, which picks a node for each request and backs off when one fails. A node dies during a window.

- In the first run, the sender happens to have no event in the rest of that window. The window is whole, and must not be marked.
- In the second, it has events, posts them to the dead node, and backs off beyond the seal. The window lacks them, and must be marked.

Every running node receives the same messages in both runs until the seal, so any rule gives both the same answer. Exports have no numbers, so this holds even if a later export has come: nothing shows whether one lay between.
It holds for each window that closes within a back-off of the fault. To wait that out would make results a minute late after every takeover.

A false mark makes a reader distrust a right count, and a missing one makes it trust a wrong count. So the mark stays. Watermarks tell the two runs apart.

This does not prove that each of these marks is needed. In two of the three runs that we traced and that still fail, some group still dated the fault to the seal of a marked window. We did not find out why.

## Fix

None. The row is gone from the reference, which again promises what 0.4.0 did.

## Test

`UnevenSendersScenariosTest.sparseSendersMarkNoWholeWindowAfterAFault` has the strict judge, and is expected to fail. The random runs keep the two windows, so that they still catch a missing mark, or a false one beyond those.
