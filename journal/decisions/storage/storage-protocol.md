# A wire protocol of our own between nodes and bookies

Status: in force. By frames of our own, in place of BookKeeper's client and server.

## The problem

A connection can outlive the resume of a machine from a snapshot, if its other end was paused or cut off meanwhile. It then brings the answers to requests that the machine has forgotten.
That [had lost batches](../../bugs/0.4/storage/resumed-forwarder-false-receipts.md) between nodes, and we suspected the same of storage. BookKeeper's client matches an answer by ledger and entry id alone.

`ForgottenRequestsTest` showed it, with a relay that drops new requests and gives the earlier answers again. On BookKeeper's client, an append of other bytes was called synced, and a fence and a question for a tail were called answered.
None of them had reached the bookie. Only the plain read failed, because it has a counter that the test cannot turn back. A real resume would.

## The options

| Option | Verdict |
|---|---|
| BookKeeper's third protocol, which has a transaction id | That id is a counter, and goes back with the memory. Not built. |
| Hide a checksum in the ledger id, which the answer echoes | The id lies under the entry's own checksum, so each append would be rewritten at both ends. Reads already hid their addressee there, appends their run in the master key, and "damaged" was "unauthorized". Not built. |
| A checked trailer on each of BookKeeper's frames, as for ZooKeeper | It would work, at one more pass over each entry at both ends. It leaves no room for [the question that the publisher needs](../../bugs/0.4/storage/resumed-publisher-stale.md). Not built. |
| **Our own frames on Netty** | Chosen. |

We used three of BookKeeper's requests, and about as much code bent them to our meaning as the new protocol takes. The second connection to each bookie is gone too: it only kept a write-back's answer from an append of the same entry.
BookKeeper's journal and its format of an entry stay, so nothing on disk changes.

## Why an answer is to its request

- A request's header has a CRC32C, which covers the checksum of its entry. The bookie verifies both, so it carries out no frame that is spliced from old and new bytes.
- The reply repeats the request's id and that checksum, and has a checksum of its own. A reply to other bytes is ignored.
- The id is the monotonic clock in nanoseconds. A counter or a random generator goes back with the memory, and would give the same id to the same question. An old answer to it is true but stale, which matters for the publisher's question.
  The clock may go back too, but the same request would have to be made in the same nanosecond of it.

A check of 32 bits errs once in four billion, and only after the ids have met as well.

## What else changed

- Probes are answered on the socket's thread. They used to share four threads with the fences, so reads of a hung disk could make a bookie seem dead.
- An append reads the disk only if its id comes a second time. That now happens on another thread than the socket's.
- A probe and its answer have over 1,500 bytes. A bookie behind a link that lost full packets used to pass for well, and was chosen for new segments.
- Timeouts are counted in ticks, so a pause of the asking process fails nothing.
- A plain read names the bookie's run, like every other request.
