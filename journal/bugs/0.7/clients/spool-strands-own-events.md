# A spool kept a healthy job's events from being sent

Status: fixed in 0.7. Memory lets go late, and a flush and a close wait for the process's own files.

An outside test ran a Node job of 150,000 events beside a healthy cluster. Each run left 52,000 in the spool, and no later job sent them.

## Cause

From half of the buffer on, batches were evicted although receipts flowed. A flush took evicted events for settled, and the backlog began only after up to two seconds, which no short job lived to see.

## Fix

While receipts flow, batches are written and evicted from 7/8 of the buffer. To write from 3/4 on, as Java does, made that job in Python half again as long in 10 of 24 runs, and redated over 55,000 events in three. A flush waits for the backlog's own events, which go before inherited ones. A close stays while receipts come, and gives inherited files two seconds, without the backlog's pauses at the start and at a window's end.

## Cost

A close can take its whole timeout, and two seconds longer than before where files are inherited. In Java a flush does not wait for files while the disk fails or hangs, since it has no timeout.

## Tests

`SpoolRulesIT.aFlushWaitsForTheEventsThatOnlyFilesHave`, `processesThatCloseAtOnceDrainTheSpool`, and Python's `test_a_burst_that_the_buffer_holds_goes_from_memory_while_receipts_flow`.
