# The live heap levels off when the cache of summaries is full

Status: a measurement. No leak was found. The growth was the cache of stored summaries, which stops at 2% of the heap.

## The question

A stress test of 0.5.0 ran for 20 minutes with readers, and the live heap still rose by up to 2 MB a minute, mostly in byte arrays. A leak at that rate would end a node within a day or two.

## The method

Three nodes shared two cores with 40,000 events a second from 60 sources. Windows of one second aged them ten times as fast as the default, and the retention was one minute. One reader asked for rollups, series, queries, replays, the status and the metrics in turn.
Every two minutes, `jcmd GC.class_histogram` counted each node's live objects. The caches' sizes come from heap dumps. Each heap size ran once.

Live heap in MB, the lowest and the highest of the three nodes:

| Minute | 0.5.0, heap of 512 MB | 0.6 in development, heap of 2 GB |
|--:|--:|--:|
| 1 | 36 to 40 | 35 to 38 |
| 3 | 45 to 48 | 53 to 56 |
| 5 | 44 to 47 | 68 to 70 |
| 7 | 43 to 48 | 77 to 79 |
| 13 | 44 to 46 | 78 to 80 |
| 19 | 44 to 46 | 78 to 81 |
| 25 | 43 to 47 | |

The first node's cache of summaries:

| Heap | Minute | Summaries | Charged, of its limit | Really held |
|---|--:|--:|--:|--:|
| 512 MB | 11 | 110 | 10.7 of 10.7 MB | 10.8 MB |
| 512 MB | 25 | 111 | 10.7 of 10.7 MB | 10.8 MB |
| 2 GB | 3 | 203 | 19.2 of 42.9 MB | 19.3 MB |
| 2 GB | 7 | 436 | 42.9 of 42.9 MB | 43.2 MB |
| 2 GB | 19 | 433 | 42.9 of 42.9 MB | 43.2 MB |

The two plateaus lie 33 MB apart, and the two limits 32 MB. The cache of answers held 3.2 to 4.0 MB of its 4.2 MB.

With the larger heap the cache took about 400 windows to fill, which is over an hour with windows of 10 s. So 20 minutes were too short to see it level off.

## What else rose

I compared each class's count over the first run. Three things rose steadily, all by a few KB a minute or less:

- Netty's pooled buffers and their handles, whose growth had nearly stopped by the end.
- ZooKeeper's list of digests, by six a minute.
- About one string a second in Jackson's table of field names, since a JSON document has times as its keys.

As far as I know, ZooKeeper keeps 1,024 digests and Jackson 6,000 names. The runs were too short to reach either limit. Direct memory was not measured.
