# Sockets: the client port and the links between nodes

Status: in force. Charge bytes as they arrive; two links to each node.

## The problem

The reference load is 60,000 small batches a second over 6,000 connections, on nodes with two cores and
a small heap. The same threads carry the pings on which a takeover depends. No caller, however slow
or greedy, may exhaust the heap or delay those pings.

The options below were weighed by reasoning. Only the chosen design was built and measured.

## The client port

**Netty's aggregator and frame decoder, or our own collector.** The stock parts limit each request, but
not their sum: 6,000 callers that each send 2 MB need 12 GB. Reserving the announced length would let a few
dozen silent callers take the whole budget. So a request is charged as its bytes arrive, and its first
16 KiB are free, which keeps ordinary batches flowing while large ones get 429.

**Turning off reads is not enough.** One 64 KiB read can hold over 3,000 tiny requests. Input is
therefore passed on in 4 KiB slices, and the rest waits as bytes. Reads stay on until something is
left over, so a stream's reader that hangs up is noticed at once.

**Jackson reads characters here, not bytes.** Its byte parser guesses UTF-16 from some input, and is more
lenient about UTF-8 than a name's rule allows. The JDK's strict decoder stands in front of it. Bodies over
64 KiB, gzip and replays are handled off the event loops.

**A replay that fails midway** cannot change its status any more. Leaving out HTTP's last chunk tells the
client, but `curl > file` leaves a file that looks whole, and a proxy may speak HTTP/1.0. So the body is
spoilt as well.

Measured with a backend that only answers every 10 ms, the listener pinned to two cores of a busy shared
machine, batches of 50 events (1.5 KB), ten a second on each connection, over loopback:

| Connections | Batches/s | Cores | CPU per batch |
|---|---|---|---|
| 2,000 | 20,000 | 0.40 to 0.52 | 20 to 26 µs |
| 6,000 | 60,000 | 0.91 to 1.02 | 15 to 17 µs |

The kernel took 44% of the process's time over both runs. That is one read and one write a batch, so
a large further gain needs fewer system calls, not less Java.

A wrong guess: Netty's `bytesBeforeWritable()` is not zero but `Long.MAX_VALUE` once output has been shut
down. The budget for unread answers took that literally and reset each connection that was saying goodbye,
which could cost the caller its 413. A test that sends an oversized frame to its end found it.

## Between nodes

**Two connections to each node.** With one, a ping would wait behind megabytes of forwarded batches, and
load would look like death. Priorities within one connection do not help once the bytes are in the kernel.

**A silent connection is dropped after two seconds.** TCP doubles its pause after each loss, so after a
minute's partition it may stay quiet for almost another. Three details matter:

- Silence cannot be judged by calls in flight, because pings time out first and leave none. A link stays
  in debt until it hears a byte.
- A long poll is silent too. After half a second the asker probes, and the other side answers any bytes
  with a heartbeat, since the probe itself may be stuck behind a large frame.
- Silence is counted in timer ticks, so a node that wakes from a pause does not drop all its links.
