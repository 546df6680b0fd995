# A light sender got 429 while another source flooded its group

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

One source flooded a slow cluster. A sender of batches with 2 and 20 events got `429 a shard has too much to save` too.

## Cause

A group that is slow lowers the limit of its inbox. The new limit could be less than what the flood already held, so nothing was free, and every sender was refused until the backlog had drained.

## Fix

When the limit falls, the inbox shares it out again among the batches that wait, newest first, by the usual rule. Those that get no place stay, but count only against the node's memory.
So the flood holds its share of the new limit and no more, and there is room beside it. It is itself refused until its older batches are answered.
A batch that is large for the lowered limit also gets in if its source has nothing waiting.

The first fix was a reserve of 128 KB for batches of up to 8 KB. A reviewer showed that a light sender's batch of 65 KB was still refused, and a larger reserve would have undone the limit. The reserve is gone.

## Cost

While a flood's backlog drains, a slow group can have up to half its limit more waiting, and up to four large batches of different sources. The inbox keeps a map entry for each batch.

## Test

`InboxTest.aLightSenderGetsInThoughTheLimitHasFallenBelowWhatAFloodHolds`, `aLightSendersLargerBatchGetsInToo` and `aLightSenderGetsInBesideAFloodOfBatchesThatAreEachAsLargeAsTheLimit`.
The drill that found it, `glutton`, also showed [another bug](../ingest/flood-of-large-bodies.md).

## Review

Someone else read it, and found no place that is kept or given back twice.
