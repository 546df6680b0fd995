# The end of a `with Pool()` block lost its workers' last events, in silence

Status: fixed. Found by an outside test of the clients.

## How it showed

Four workers recorded 400 events within `with multiprocessing.Pool(4) as pool: pool.map(...)`. The program ended normally. A real node saved 357, and nothing was logged.

## Cause

The block ends with `Pool.terminate`, which sends SIGTERM. The workers die without running anything.

## Fix

The client wraps `Pool.terminate`. If the pool has no job left, it is closed first, and its workers get eleven seconds to end by themselves, which closes their clients. Then it is terminated as before.

| Other option | Why not |
|---|---|
| Handle SIGTERM in the worker | Python runs no handler while a task is stuck in native code. `terminate` would then hang, in the very case that it is for. |
| Flush after each task | Each task would wait for a receipt, and for a cluster that is down. |

Neither was built.

## Cost

It applies to every pool of a process that has imported the client. A worker that cannot end, as with a thread that is no daemon, delays the block's end by eleven seconds. A pool with jobs is killed 0.1 s later. At first the import loaded `multiprocessing.pool`, [which was a bug](python-import-reorders-exit.md).

A worker that is killed still loses what is pending, as any killed process does. That is so in a pool that has jobs, is never ended, or whose own process has not imported the client.

## Test

`test_the_end_of_a_pools_block_lets_its_workers_close` failed before. `test_a_pool_with_a_job_is_still_killed` guards the other side. Run again on a real node, the first case saved 400 of 400.
