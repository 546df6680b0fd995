# In an outage the client's buffer took four times its size

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With no node answering, the buffer of 32 MiB took 128 MiB of heap under G1, and `record` threw `OutOfMemoryError`.

## Cause

A draft's array had just doubled to 512 KiB when it was cut, and G1 gives such an array a whole region. A connection to a silent node also copied every batch that it could not write, and a draft's regions were charged only for their names.

## Fix

A full draft is trimmed. A connection queues the batches themselves, and copies only the one that it is writing. Each region of a draft is charged 64 bytes more.

## Cost

One more copy of each full batch. Events that nearly all have different regions fill the buffer sooner.

## Test

`BufferHeapTest` fills the default buffer in a process with 80 MiB of heap: without a node, with a silent one, and with a million regions.

## Review

A reviewer only read the fix, and found no way round it.
