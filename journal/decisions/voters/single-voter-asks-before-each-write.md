# A single voter asks before each transaction

Status: in force. Once another machine has storage, a single voter proposes nothing until one such has confirmed that it is still alone.

## The problem

[The wait at a start](first-voter-waits.md) stops a first voter whose disk is from before the cluster grew. A voter that is resumed from a snapshot with its memory does not start, so it served the old metadata and took writes to it.
We had listed that as a term of the guarantees. [A review](../../reviews/review-of-replaced-tests-0-6.md#the-terms) showed that it was only a choice.

## The design

Every write is a transaction, and so is every read that must be the latest, such as that of the regions. Other reads may be stale on any voter that is cut off. So the check stands in one place, where ZooKeeper's leader proposes.

- The question is sent after the request came. An earlier answer could lie in the snapshot. One answer covers all requests that came before its question.
- The node that confirmed last is asked first, and all storage members after 20 ms.
- After two seconds without a confirmation the server ends, and the voter waits as at a start. Its sessions survive that.
- A member that has moved cannot register its address before a transaction is confirmed, so its report now carries the address.
- A node that closes its own session is not checked, or the last node of a cluster would wait as it stops. An expiry is checked, so a resumed voter that nobody writes to still stops once its old sessions expire, after six seconds.

A transaction costs one more round trip, and an idle cluster sends nothing more. The time was not measured. A single voter now stops while all other storage machines are away, when no receipt is possible either.

## The options

Only the last two were built.

| Option | Why not |
|---|---|
| A lease that storage nodes renew | A snapshot holds the lease and the clock that would end it. |
| Notice the jump of the wall clock | The guest's clock may be resumed too. |
| Take any report that arrives after the request | It may have been in a socket's buffer when the snapshot was taken. |
| Hold the proposal until a node answers | ZooKeeper's pings queue behind it, so sessions would time out while the voter claimed to serve. |
| Do not ask on two machines | It was the first design, so that the metadata would not stop whenever the other machine is away. Receipts stop then anyway, so [a review](../../reviews/review-of-form-6-and-late-owners.md#the-single-voter) called the question merely costly, and the exception is gone. |
| **Ask before each proposal** | Chosen. |

## What remains

A snapshot from before the cluster had a second storage machine knows nobody to ask. The terms name this.

## What asking on two machines showed

A node without a vote that upgrades a folder of format 8 or 9 first waits for the voters, to compare its settings. It answered the single voter's question only afterwards, so each would have waited for the other. It now answers before.
By reading, the wait at a voter's start had the same circle before. Tests that used one voter and one absent node as a plain store now run on one machine, or have a second member.

## Tests

In `SeatGrowthTest`, the first process stands for the snapshot: it idles without messages while the cluster grows from a copy of its disk. With the check taken out, it took a write that the real cluster lacked.
Further cases show that either of two members may be away without an election, that it waits for its only other member, and that an empty node and a node without the new question can confirm.
