# Erased founders founded a second cluster, whose nodes then entered the first

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

The three founders had passed their seats on, and were erased and started again. They founded a new cluster at addresses that the real one still used. Its nodes later took up the real seats and the real metadata, and old results were deleted.

## Cause

Empty founders asked only each other. Their voters had no cluster id, so they believed anybody's seats. And a node read the charter only when it joined.

## Fix

- The real leader tells every member that once had a seat who votes now, ten times a second. An erased founder hears that long before it could found anything, and joins as an ordinary node. At first it told only absent members, and founders that were back before their sessions had expired still founded a cluster.
- A voter [knows its cluster](foreign-disk-replaces-metadata.md) from its first election on.
- `SessionGate` holds back every request of a new session until that session has read the node's own charter. A node that finds another stops.

The reminder alone was a race. Now [a note beside the data folder](../../open/unreached-founders-refound.md) keeps an erased founder from its seat from the first moment.

## Cost

A new session begins with one more read. The leader sends each former voter ten small requests a second, until that node is removed or restarts without the role `voter`.

## Test

`FormerVotersTest.anErasedFounderIsToldThatItHasNoSeatThoughAllThatItListsAreGone` and `aNodeWritesNothingToAnotherClusterAtItsVotersAddress`.

## Review

In a rerun of the case, the erased founders joined the real cluster and were given copies like any node. So when all three were then switched off, two copies of a log were away, and replays got 503 while its group waited for them. Once they were back, all 7,348 receipts were right.

Someone else noted that the first test restarts one founder, so it shows the reminder, but not that the reminder wins the race against three.
Founders that are not reached are [another bug](../../open/unreached-founders-refound.md); a new test shows that the real voters then keep their id and their writes.
