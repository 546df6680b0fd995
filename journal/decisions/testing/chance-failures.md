# Tests that fail by chance

Status: in force. Sleeps that stood for conditions, shared ports, and the collector.

A suite that had passed twice failed on its third run. So we ran every test that uses real time again and again, each class
in a JVM of its own, on cores that were several times oversubscribed. Some runs also had a full collection every 400 ms,
or were frozen for up to 0.8 s every few seconds. Running a failed test again until it passes was never an option: it would hide
the rare faults that these tests exist to find.

| Test | Cause | How we knew | Now |
|---|---|---|---|
| `SecuredApiTest` | The JDK closes a TLS socket that nothing refers to. | Frequent collections gave the same failure. | The test keeps its sockets. |
| `FailoverIT` | A sleep of 2 s stood for "the restarted voter has caught up". An unproven voter rightly makes no quorum. | In 7 of 7 traced failures that voter was still electing when the leader was killed. | It also waits until all voters serve. |
| `WaitingIT` | Busy nodes got handicaps, and the test waited for equal shares. | The publisher's log. | The status shows handicaps, and the test counts them. |
| `OpenTelemetryIT` | The Java SDK can answer a flush with the result of the one before. | On one busy core, without Magpie, 111 of 300 trials with three flushes lost spans, and none with one. | A provider for each export. |
| `ReleaseIT` | A record of 3 s held no repeated receipt, so its verdict was unknown. | Its report. | Each sender ends with a repeat that is answered. |
| `LimitsIT` | With slow saves, summaries made over a tenth of each file, and such a file stayed. | Counting the files' entries by log. | [The product is mended](../../bugs/before-0.3.md#space-did-not-come-back-while-trims-went-on), and the test is as it was. |
| `OutOfFilesTest` | The journal opens its file on its own thread. If that came after the descriptors ran out, the bookie rightly stopped. | 2 of 168 runs under stress failed; the one that we read said so. | It waits for the file: none of 144. |
| `PrometheusIT` | Not chance, but [a voter that could no longer vote](../../bugs/before-0.3.md#a-voter-lost-the-thread-that-sends-its-votes). | The nodes' logs, which the tests keep. | The product is mended. |
| `api.LimitsTest` | Its stand-in for saving blocks the calling thread. If a body was parsed before the route had attached the next step, that thread was the event loop. | It hung once on a busy machine. A pause of 200 ms at that place made it hang at the first try. | Only the parsers' threads are blocked. |
| `PowerCutIT` | Another process made a mount namespace, which kept the file system that had lost power alive. Mounting the image again joined it. | The first read after the cut gave an I/O error, while other namespaces were in use. | The image is copied before it is mounted again. |

Reading found three races for ports, of which no test had failed yet. Selenium and the API's tests chose ports that a stopped node
may own. And a probe that listened for a moment was inherited by any child that another thread was starting: in a trial with
five threads, 63 of 3,013 reserved ranges were then "in use". The probe now only binds, and it was none of 2,153.

## Wrong guesses

- `FailoverIT` looked like an election that never ends, and `LimitsIT` like a regression. An older commit failed the latter too, on equally busy cores.
- The release's ports lie 100 apart, so we reserved 501 in a row. Within minutes a run found no such gap. It now has fixed ports, on addresses of its own.
- We feared that the simulation differs between JVMs, which would make its fixed seeds random ones. Two JVMs gave the same traces for every scenario and for 200 seeds.

## What is left

`FailoverIT`, `LogWritingTest`, `ElasticIT` and `TortureIT` hold a failover to a time, and should fail on a machine that stalls for seconds.
`SpentReserveIT` needs its bulk load to end within its retention of 20 s. That took about 8 s in two full runs, but the test failed twice on cores with 17 runnable threads each. The disks had [stopped the load too early](../../bugs/0.5/storage/room-above-the-reserve-refused.md). On such cores `Rig.awaitWhole` also once waited in vain for even shares, which nobody has traced.

## A seed that blamed a node for the simulation's own fault

One of 100,000 new seeds (20369506) said that a node did not learn the time within five seconds of the last fault. The node had been paused in the middle of
a clean restart. It exited just as the faults were declared over, and the simulation itself then kept it down for 5.3 s. The faults now count as over only
once no node is still stopping. No limit was changed.

## A drained node that the simulation found listed again

Of 60,000 new seeds from 730000000 on, at commit 72bdd788, only 730016495 failed. A node was called drained, and then got a copy of the first segment of the log `overflow`.
The fault was the simulation's. It kept a list of its own of the logs that a drain bars, and that list lacked this log, which `magpie drain` does bar. Both now use `Context.allLogsOf`.
The check is unchanged, and the seed passes.

## On an overloaded machine, at 79717f6b

The end-to-end tests ran beside other clusters, at a load of over 100 on 32 cores.

- `SpentReserveIT` failed with "storage is full". Its disks filled while it was still sending its first events, so most of those had expired before it spent the reserves, and too few were left to make room.
  Its set-up has little slack, and each further roll-over takes about 1 MB: in one run each, it ended with 31.8 MB free under 0.4.0 and 33.0 MB now, against a reserve of about 30. The test was wrong to let its own set-up race the retention.
  We tried loading with a retention of an hour, and so without roll-overs, and gave the nodes the 20 s with the restart after the power cut. Its load, disks and assertions are the same.
  That was only half of it: in the next full run, the disks were full 13 s into the load. A rerun on busy cores stopped at 27.5 MB free. The test deletes the ballast anyway, and we let it do so before the load's last quarter.
  A review found that this eased the test, so both changes are undone, and it is that of 0.4.0 again. The cause was [in the product](../../bugs/0.5/storage/room-above-the-reserve-refused.md).
- `DoubtfulSpansIT` assumed that one export lands in one window. A slow start made the groups redate it into two. It now has a grace of 10 s, with the same assertions.

## A restore that met a broken connection

`WrongBookieTest.aRestoreThatReachesAnotherNodeHangsUp` once got "failed" in place of "refused" on a busy machine. By reading, the test raced: it breaks the connection itself, and probes that reach the wrong node hang it up again. A restore repeats such a failure for only 400 ms.
"Failed" means that the caller may try again. The test now does, and still demands the refusal, and that no try succeeds.
