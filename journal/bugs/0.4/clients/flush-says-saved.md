# After one failed allocation, flush() said that all was saved

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

An application left half a megabyte of heap free for two seconds, and recorded 8,000 events meanwhile. `flush()` then completed with `lost() == 0`, although one event was saved. The others stayed `pending` for good.

## Cause

The outbox removed a draft from its queue and only then encoded it. When that ran out of memory, the events were neither queued nor unsettled, and a flush looks at just those two places. A split had the same gap, and an error within `BatchBuilder.add` left half an event in the draft.

## Fix

Each step now allocates all that it needs before it changes anything. A draft is encoded, entered as unsettled, and only then removed. `BatchBuilder.add` undoes a partial write. The queue is an `ArrayList`, since an `ArrayDeque` that fails to grow loses its elements. An event for which there is no memory counts as `dropped`, and `record` returns false.

## Cost

None that was measured.

## Test

`FullHeapTest` rewrites the client's classes so that any allocation can fail. It fails each one of a run in turn, alone and with the eleven that follow, and compares the counts with what a node has stored.

## Review

A reviewer read each step between the outbox and the unsettled batches, and found no gap. `FullHeapTest` passed each time that it was repeated.
