# Recording and checking a fault run

Status: in force. As sums of hashes for each session, group and window.

## The record

A run at the reference load sends 3.6 billion events in 20 minutes, and the disks that we test on hold
about one minute of them. So nothing can be checked "afterwards, against the replay", and the record
cannot hold events.

| A line for each | Lines in 20 minutes | Why not |
|---|---|---|
| event | 3.6 billion | about 90 GB |
| batch | 72 million, twice | about 1.5 GB by estimate; too much to carry between machines |
| session, group and window | 0.7 million, twice | chosen: 3.2 MB for 50 s, measured |

A cell holds the sum of its events' hashes, each of which covers the batch's number too. A sum does not
care how a batch was split or in which order it was saved. It also holds the batches' numbers as runs,
which cost almost nothing and let the checker name the batch that is lost or doubled.

The difficulty is batches without an answer, which may or may not be in the sum. They are rare, so they are
kept whole; the replay's cell says which numbers it holds and which windows were open, and from that the
checker works out exactly what each must have added. Without the open windows it would have had to
search the subsets of a batch's events.

Results are checked as the run goes, from the same bytes that make the cells. So the chain is
receipts = replay, and replay within the result's bounds.

## Exact moments

A switch in the product for each moment would be code that ships and that nobody uses. An agent that
rewrites classes needs a library and a channel to control it. The JDK's debugger has both: a breakpoint
on a method, a look at the stack, then freeze or kill. The same holds up `FileChannel.force` for a
slow disk. The price is that methods are named in strings, so `MomentTest` checks that they exist,
and a moment that is never hit makes the verdict unknown.

## Partitions

Proxies would need each node to advertise another address than it binds, and they reset connections
where a real partition is silent. On one loopback address a packet filter cannot tell who sent a packet.
So each node gets a network namespace behind a bridge, all within a user namespace, which needs no
privileges and cannot touch the machine's own rules. Our kernel has no `netem`, so a slow link is a token
bucket with a long queue, and loss is a random drop in nftables.

## Unreachable shards

Killing or cutting off an owner makes no shard unreachable: a standby has it within a second. To see a
partial result, takeovers must be impossible while the publisher can still write. Cutting only the
voters' own ports does that.

## Can it fail?

We built three nodes with a planted bug, by hand. Each was caught in its first run, of under two minutes.

| Planted | `--faults` | Found |
|---|---|---|
| Recovery takes "I may have lost it" for "I never had it" | `old-disk-trap,crash-old-disk` | lost batches, changed receipts |
| A receipt goes out before its entry is durable | `kill,pause,isolate,crash` | lost and doubled batches, changed receipts |
| A result is shown before it is stored | `at-publish,isolate` | two results for one window |

## A mistake

The first schedule began the next fault as soon as the last had ended. A window that ended under an old disk
was then delayed by the crash that followed, and blamed on the disk. The limit stayed; the schedule now
waits for the results by which a fault is judged. A review found that a crash could then no longer meet a result that
a network fault was holding up, so `isolate-and-crash` does that on purpose.

## Still open

Under a slow or lossy link the close goes on, but receipts can take 5 to 8 s at the 99th percentile, and those events
are redated. We suspect clients that stay with the bad node while any receipt trickles in. Nothing checks that yet.
