# A disk refused events although it had more than its reserve

Status: fixed. Found by tracing the chance failures of `SpentReserveIT`.

## How it showed

That test failed with "storage is full" on crowded machines. We ran it beside five busy loops for each core, and listed one disk's files every two seconds. The disk has 90 MB, and a reserve of 30.

A slow load spans more windows, and each has a large result and summary. Those came to 15 MB. With 44 MB stored, the disk refused the last batches, and the load stood still for 20 s, until its first events had expired.
When the test then took all free space, only 13 MB of events were left to expire, and room never came back.

## Cause

- The ballast, which is there to be given back, counted as used. So a small disk kept one and a half reserves, or half of its size, where the limits say a third at most.
- Room returned only at nine eighths of the reserve, or nine tenths of `max_bytes`. A disk that came to rest in between refused events for ever, though a restart would have ended that.

## Fix

The ballast counts as part of the reserve. Any room above the reserve counts once it has lasted for 20 s, which still keeps the answer from flapping.

## Cost

Up to 32 MB less lie idle on a full disk. On one of under 640 MB, large checkpoints now wait as soon as it is full.

At first such a disk also lost its ballast just as it became full. A tester showed that one write by another program then stopped the cluster. The ballast now goes later, by half its size. That script then saw results go on.

The test still assumes that 25 MB of its 38 have not expired when its load ends. A machine that needs about twice the retention of 20 s for that load would break this, and the disks would be right to stay full.

## Test

Each case of `RoomTest` failed before its part of the fix. `SpentReserveIT` is unchanged. Beside the same busy loops it then passed, in one run: its load ended with all 38 MB of events still stored.
