# A backlog of the Kafka bridge lost all labels and amounts

Status: fixed in 0.7. A batch is never saved without its good labels.

An outside test of the connectors paused a node for 12 s under 1,000 records a second, each with 450 bytes of labels. Half of 20,000 records were saved bare, and a breakdown gave 1,000,000 USD as exact for a true 2,000,000.

## Cause

A plan has up to 5,000 records, whatever their labels take. A node saved a JSON batch bare if labels took it over 2 MiB, and the bridge took the receipt for success. Exports of spans had the same fallback, twice.

## Fix

Such a batch gets 413, which the bridge already meets by halving. An export is cut into batches that hold their labels. [The decision](../../../decisions/ingest/labels-are-data.md) has the other options.

## Cost

A plan of large labels takes a refusal, a withdrawal and a commit more for each halving. That was not timed. A hand-written sender of such batches must split them.

## Tests

`KafkaBridgeIT.aBacklogWhoseLabelsFillSeveralBatchesKeepsThemAndItsAmounts`, `JsonLabelsTest.labelsThatNoBatchCanHoldGetItRefusedAndLeaveItFitForAWithdrawal`, and `SpanLabelsTest.labelsThatOneBatchCannotHoldAreKeptInSeveralAndARetryWithoutThemAddsNothing`.
