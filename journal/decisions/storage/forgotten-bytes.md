# A connection ends when one side has forgotten what it sent

Status: in force. Each frame has a nonce, a chained checksum and an echo, so the connection ends.

## The problem

A machine that is resumed from a snapshot keeps its sockets. TCP drops its new bytes as duplicates of those that it sent after the snapshot. That [lost acknowledged batches](../../bugs/0.4/storage/resumed-forwarder-false-receipts.md), and a checksum in each request's id closed only that case.
Reading each protocol for the same fault found these. None was shown with a real resume.

| Connection | What could happen |
|---|---|
| Between nodes | The answer to a forgotten request with the same bytes, such as `Confirm`, counted as fresh. A frame of old and new bytes was served, or believed as an answer. |
| A session with a voter | The answer to a forgotten compare-and-set counted for a new one, since ZooKeeper matches them by a counter. A large write could be stored half old and half new. |
| The same session, on its next connection | A voter matches a committed write to the waiting request by session and counter. A forgotten write that was still on its way could answer for a new one. |
| Leader and follower | A paused follower acknowledged the forgotten proposal by its position, and the resumed leader committed its new one, which no follower had. |
| Votes | Nothing. A vote only suggests a leader, which must then collect promises. |

## The options

| Option | Verdict |
|---|---|
| Rely on TLS | We had guessed that it breaks such a connection. By reading, it stops only the splice: the answer to the forgotten request is a valid next record. |
| Random numbers for ZooKeeper's requests | It closes the second and third rows but for the splice, and nothing between leader and follower. |
| Ask twice, and let the second question repeat the first answer | It needs no chance, but doubles every round trip, and a proposal has no place for it. |
| **One check below all three protocols** | Chosen. |

## The design

`Transcript` adds 16 bytes to each frame: a nonce, the checksum of the last frame that the sender has read, and a CRC32C that is chained over all that it has sent.
The chain makes the other end reject everything after a forgotten byte. The echo makes the resumed end reject everything that was sent in the knowledge of one. So a connection either carried nothing from the forgotten time, or ends.
A session also starts its counter at a nonce on each connection, for the third row.

The earlier entry says that a random id would not do, since its generator goes back too. So the nonce is eight bytes from the kernel, read for each frame, plus the nanosecond of the monotonic clock.
The kernel's bytes differ after a checkpoint of the process, and under a hypervisor that offers a generation id. Without one, the same frame would have to be made at the same nanosecond again. Only a request with the same bytes rests on the nonce; for all others the chance is 2^-32.

The trailer lies inside the frame's length, where ZooKeeper and CBOR ignore it, and an end whose first frame has none is served unchecked. So ZooKeeper's tools still work, and a node of 0.3.0 is still told why it is refused.
A link between nodes begins with a heartbeat, because a large first frame could be spliced so as to seem unchecked. Leader and follower accept only checked streams.

## Cost

- One `read` of the kernel's generator and two passes of CRC32C for each frame. Before, a request had one pass.
- Sessions always use ZooKeeper's Netty transport, as they did with TLS, since the other has no place for a handler. A connection that never opens a session is then closed after ten minutes, as on the other inner ports, and not after ten seconds.
  The node now ends if one of that transport's threads dies, which it had not done with TLS.
- Two small classes live in ZooKeeper's packages, because it lets nobody else extend its client's socket or its follower.

## Test

`ForgottenBytesTest` has real voters behind relays that deliver other bytes than were sent. `NettyPeersTest` does the same for requests and answers, and gives a second life of an asker the answer that its first life got.
Five of those six tests fail on ffd4e997; the sixth is the case that was fixed before. Nothing tests the third row.
