# A thousand nodes were slow because they woke so often

Status: in force. They woke too often. Beyond 128 members the beat is 50 ms.

## The problem

A thousand nodes gave results after 1.7 to 2.4 s. The publisher's log showed the time in the fold, so I took the fold to be slow.

## Making the fold cheaper did not work

I timed one window of the reference load in 256 groups, on one thread, with the JIT's first tier alone, as on a small node.

| CPU in ms, warm | First tier | Both tiers |
|---|--:|--:|
| An owner seals and encodes | 22 | 15 |
| A relay decodes 16 parts, folds and encodes | 42 | 23 |
| The root does the same, and makes the result | 82 | 41 |

The whole way is 146 ms, which cannot explain a second. Two attempts to shorten it were thrown away.

- **Comparing keys by their first seven bytes, as a number,** with the cut made on an array. Counters are half of a seal,
  but merchants' names begin alike, and 19.8 ms became 19.7.
- **Finding bits through a double's exponent,** since the first tier has no instruction for that. The root's decoding went
  from 44 to 34 ms there, and from 17 to 25 ms on every ordinary node.

## What it was

The machines were 80% busy on average, and some were full. A fold runs on what is left over. Yet sealing was only
3% of a shard node's CPU. Counted by thread, the rest went with the number of wake-ups, at about 90 µs each:
1,100 a second on a shard node, and 990 on an ingest node.

Each of 256 groups has only 230 batches a second. So a courier, which sent every 5 ms, carried about one batch in a
message, and the owner then kept it until the next beat. A writer sent 120 copies of entries a second, and 30 probes.

## The choice

Beyond 128 members, the [beat](../ingest/beat-and-warm-up.md) is 50 ms instead of 25, couriers send once, 10 ms ahead of it, and a storage node in use is probed
every 400 ms instead of every 100. Smaller clusters are as they were, since there a quick receipt is worth more than the CPU.

140 nodes on one quiet machine of 32 cores, with 36 groups and 14% of the reference load. Three checked runs each, in turns, from 20 s on:

| | Before, `7d14232` | After, `c5c34f0` |
|---|--:|--:|
| Cores of all nodes | 22.1 to 22.3 | 13.0 to 14.3 |
| … of the shard nodes; the ingest nodes | 9.5; 7.5 | 5.8; 4.1 |
| Results under load, s | 0.94 to 1.22 | 0.77 to 0.83 |
| Receipts in the last window, p99, ms | 47 to 51 | 74 to 76 |

That last row is the price. An event may also wait 50 ms more of its grace, and a dead storage node is noticed up to 300 ms later.
The standbys' pings were left alone, since they set the time of a takeover.

## On real machines

[The same thousand nodes](../../measurements/runs-on-many-machines.md#ten-a-hundred-and-a-thousand-nodes), with the same shards and groups, then used 58 cores instead of 125, and gave results
after 0.8 to 0.9 s. That is one run, on new VMs, and the old code was not run on them. The median api node, which gained a tenth above, went from 0.023 cores
to 0.014. So the VMs were perhaps 30% faster, and the rest is this change and [the rules for overload](../ingest/overload.md).
