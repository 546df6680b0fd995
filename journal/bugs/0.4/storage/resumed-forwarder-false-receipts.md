# A resumed node took old answers for those to its new requests

Status: fixed.

## How it showed

A tester who wrote none of the code resumed real nodes with CRIU, sockets and all, among five with four copies and five voters. In one of 50 resumes the Java client counted 17 events as saved that were in no replay.
The resumed node had owned no log, and had only forwarded to an owner that was paused. A run that aimed at this lost four batches that had got 200, in one round of three. 0.3.0 has the same code.

## Cause

An answer was matched to its request by a counter, which went back with the memory. The forgotten requests still lay in the paused owner's socket. The node gave their numbers to new batches, whose bytes TCP dropped as duplicates.
The owner then woke and answered the old requests, and the node handed those answers out as receipts for the new ones.

The quorums' proofs assume that an answer is to the question that was asked. A connection that outlives a resume breaks that, if the other end has not answered anything since the snapshot.

## Fix

A request's id now holds a CRC32C of the request beside the counter, and the asker closes a connection whose answer has the right number and another checksum. The answerer echoes the id as before.
A random id would not do, since its generator goes back too. The cost is one pass of CRC32C over each request, which was not measured.

## The other connections

BookKeeper's client matched an acknowledgement by ledger and entry id, and ZooKeeper's by a counter. So a storage node or a voter that was paused or cut off from the snapshot until after the resume could likewise answer the forgotten request, and the answer counted for other bytes.
A bookie's answer had no field for a checksum, so storage now has [a protocol of its own](../../../decisions/storage/storage-protocol.md).

The nodes' own messages, ZooKeeper's sessions and the voters' links are now closed to this by [one check below them all](../../../decisions/storage/forgotten-bytes.md), which replaced the checksum in the id. TLS alone would not have done it.

## Test

The tester's aimed run then lost nothing in six resumes. It had lost batches in one of three, so that is weak evidence.

`NettyPeersTest.theAnswerToAnotherRequestWithTheSameNumberIsNotBelieved`.

## With a real resume

[The check that replaced this fix](../../../decisions/storage/forgotten-bytes.md) was later tried on five real nodes with four copies and five voters. All others were paused. CRIU 4.2.1 saved a node that owned no log, with its sockets, and it forwarded three batches.
Then it was put back, forwarded four others of the same size, and the rest woke. TCP timestamps were off.

| Build | Resumes | Outcome |
|---|---|---|
| `Transcript.verify` checks nothing | 4 | 12 of 3,876 events with a receipt were in no replay. Twice the resumed node stopped. In an earlier run it stopped because it took another answer for a heartbeat's. |
| Unchanged | 6 | All 4,360 were kept, all 24 new batches got receipts, and no node stopped. |

No hypervisor, vmclock or TLS was used, and nothing was aimed at the voters' sessions.

A repeat on five machines, and a first run on four, could not be made. The installed CRIU 3.17.1 fails its own check on Linux 7.3, with "Unexpected rt vDSO area bounds".
