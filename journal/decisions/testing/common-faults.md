# Faults that strike all nodes alike

Status: in force. A preloaded library with an undo log, hostile senders in the record, and a second replay after each fault.

## The problem

Version 0.2.0 passed every fault run, and still lost acknowledged events when all disks filled for a few seconds. Three habits of the
torture had hidden that, and the other bugs of its kind:

1. It harmed one disk at a time. Two good copies then made up for whatever the third node did wrong.
2. Its retention was two minutes and its tests were not much longer, so few faults met a store that was deleting or compacting.
3. It replayed each window once, right after its publication. A fault that destroyed older data went unseen.

It also had only friendly senders, and it noticed that a node had exited only if the node was still down at the next health check.

## Failing writes and syncs

| Option | For | Against |
|---|---|---|
| Device-mapper (`dm-flakey`), or a loop device that is shut down | The real kernel and file system | It needs root, which the torture's user namespace does not give. It cannot single out one file or one call. |
| A FUSE file system | It sees every call | It needs `/dev/fuse` and a file system of our own. |
| The debugger, which already delays fsync | Nothing new | It cannot reach RocksDB's native writes. |
| A preloaded library (chosen) | No privileges, and it reaches Java and native code alike | It needs a C compiler, and misses writes through a memory map. |

Only the last was built; the others were judged by reading. Tests that may mount use real ext4 as well (`LoopDisks`).

Returning an error is not enough, because a store that ignores a failed fsync looks right for as long as the data is really there.
So the library keeps an undo log of each file's writes since its last fsync. A failed fsync can play it backwards, as Linux does
in effect when it evicts the pages. The same log gives a power cut that needs no privileges.

**A wrong guess:** that calls which always fail are the hardest case. Calls that fail now and then are harder, since a store then
starts again, does some work, and fails in the middle of it. `flaky-disks` was added for that.

## Checking while events expire

Replaying each window a second time just before it expires would have been the obvious check. But a replay that fails during an
outage proves nothing, and the window may be gone when the outage ends. So the second replay comes after each fault, once the cluster
says that it is healthy. From then on each window must give the same events as before or be reported as expired, and an expiry less
than one retention after the window's end is a loss.

With a retention of 20 s, version 0.2.0 also deleted windows within seconds of publishing them after an outage, before the recorder had
replayed them. Such a run is `UNKNOWN` and fails. The retention now counts from a window's publication.

That was not enough. After an outage of 40 s on a busy machine, some 25 windows were published at once, and the recorder replayed fewer than
one a second, because it asked for each group of each window separately and held only four windows at a time. Some expired unchecked,
24 s after their publication. A longer retention would only have hidden that. The recorder now asks for up to eight windows in one
request when it is behind, and limits its tallies by their events instead of their number.

## Hostile senders in the record

What the cluster acknowledges from a hostile sender must be checked like any other event, or a node could survive a flood by dropping
it. A flood has hundreds of thousands of sessions with 256 bytes of names each, and the record has a line for each session, group and
window. So the flood numbers its batches uniquely, and the record counts them as one session. A refused batch is in doubt and must be
kept whole, so a sender that is refused slows down.

## What it takes to break 0.2.0

Each line is one run with a retention of 20 s, on four cores of a busy machine.

| Faults | Load and heap | Result on 0.2.0 |
|---|---|---|
| Full disks, three times, and once with a crash (seed 2) | 150,000 events/s, 1 GB | Every copy of an entry was lost, at the second fault. |
| Full disks, once with a crash (seed 1) | 5,000 events/s, 512 MB | Nothing was seen to be lost, but windows expired unchecked. |
| Failing and flaky writes and syncs | 5,000 events/s, 512 MB | The voters never came back. |
| Power cuts and wrong clocks | 5,000 events/s, 512 MB | Windows were published two minutes early, and events expired early. |
| Long latencies | 5,000 events/s, 256 MB | Two nodes ran out of heap. |
| Long latencies in a first version, with a third of the events, and a flood of 760,000 sessions | 5,000 events/s, 1 GB | Passed. |
| Names that JSON escapes | 5,000 events/s, 512 MB | Publishing stopped for good, and a node ran out of heap. |
| Other events under used numbers | 5,000 events/s, 512 MB | They got receipts. |
| Compression bombs, and slow connections | 5,000 events/s, 512 MB | Passed. |

The runs that passed set the tests' sizes: `TortureIT` fills disks at 150,000 events a second, and attacks a heap of 256 MB.

## One list of JVM options

Local clusters had a list of JVM options of their own, which could drift from the launcher's. Moving the list into a file that both
read would have left the logic (roles, `small`, `jvm.options`) in two languages. So local nodes are now started by the launcher itself,
which `lab`'s jar carries, through `magpie --java-for CONFIG`. `LauncherTest` compares the flags of the two JVMs.
