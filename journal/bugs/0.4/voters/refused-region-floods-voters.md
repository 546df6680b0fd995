# Each batch with a refused region cost the voters a vote

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

4,000 small batches with a refused region caused over 8,000 requests to the metadata store. In a flood of them, readers got 503 and takeovers were late (P67, P87).

## Cause

Before such a batch is refused, its owner must say that it is not saved, and for that it proves that it still is the owner. It did so anew for each batch.

## Fix

All questions that wait share the next proof, through `SharedQuestion`. A group pauses for 100 ms between two proofs.

## Cost

While such batches keep coming, a refusal takes up to 100 ms longer. On three real nodes, 4,000 refused batches now cost 435 requests.

## Test

`RegionScenariosTest.manyRefusedBatchesShareAFewVotes`.

## Review

Someone else read the fix. A shared proof begins after each question that it answers, so it is as fresh as before. But the questions themselves [had no bound](../ingest/questions-pile-up-at-owner.md).
