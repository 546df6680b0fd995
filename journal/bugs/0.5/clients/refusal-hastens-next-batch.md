# With a refused region, Python and Node sent batches as fast as they were answered

Status: fixed. Found by an outside test of the clients.

## How it showed

Twenty clients recorded 200 events a second each, in a region that was not on the fixed list. Each had 11.3 batches a second refused, where it is to send two. Each refusal takes an entry in a log, so one wrong name multiplied the cluster's load.

## Cause

A refused batch's watermark does not count, so the client sends it again at once. It did that by cutting the next batch early. That took the events that had come meanwhile, and was refused too. The Java client was not affected.

## Fix

The watermark goes in a batch without events, and the events wait for their usual turn.

## Cost

One empty batch after each refused one.

## Test

`ClientRulesIT.aRefusalDoesNotHastenTheNextEvents`, in which both sent about 350 batches in four seconds before. On three real nodes, with one event in ten in the refused region, each client now has 2.2 batches a second refused, and no event is redated.
