# Bounding sessions in bytes, and sharing them among tokens

Status: in force. In bytes of heap. New sessions are refused, and existing ones remember less.

## The problem

Version 0.2 allowed 100,000 sessions in each group, whatever their names and the heap. A flood of 1.49 million valid sessions with long names
made three nodes of 1 GB exit 17 times, 12 of them after the sender had stopped. The same table was written at every seal, so a smaller flood
used up the disks' reserve. And one holder of an ingest token could fill the table, or the list of regions, for everyone.

## What a group does now

Sessions, their histories, tombstones, the fingerprints of trace exports and one copy of their checkpoint share one budget. `SessionMemoryTest` walks the real objects with JOL, using
short, long, non-Latin and colliding names, and demands that they take between half and all of what the table has counted.

| Part | When it is full |
|---|---|
| Sessions, or exports: 70% each and 80% together | New ones get 429. |
| Histories: whatever is left | The token with the most history has the depth of all its sessions halved. |
| Tombstones: 4,096, and a sixteenth at most | The oldest is [folded into one time](retries.md). |

Refusing a batch for lack of history was the obvious rule, and 0.2 did so for redated batches. But a retry carries the same `settledBelow` as its first try, so
a refused client could never free its own history, and a flood would stop senders that already have sessions. Forgetting is always safe, because it leads to 409.

A batch in a history is one `long`: its digest, ten bits of its sequence, and the number of its dating in a table that the group shares. This replaced
a bitmap and a tree of redated runs for each session.

The budget is 1% of the heap in the default layout. A fixed 1% failed in two ways. At spread 1 every group sees every source, and 60,000 did not fit. With 64 groups on
three nodes it was more than a group's whole allowance, so sessions kept events out. It now grows with the groups in a row, and stays under two fifths of the allowance.

## Tokens

The token's name travels with each batch into the log, and its limits travel with the batch to the owner. So each group counts for itself, and a new owner has the same counts. Limits for the whole
cluster would need the groups to agree at every new session; we did not build that. Regions are already stored in one place, which now also says who registered each.

A fixed default cannot both admit 60,000 sources under one token and leave room for a second token. So each token is also held to four times what is free, as
[sources already were](../../superseded/session-quota.md) to a tenth. A source now gets a third, which keeps its limit near the 9,091 sessions of 0.2 in the smaller table.

## Checkpoints

A checkpoint is written when as many bytes have been logged since the last one as that one had, and each seal counts as 32 KB. So small tables are written at every seal, as before, and
large ones at most double the log. Other seals are entries without items, at which a replay ages the sessions as the owner did. While the disks are full, the table is
written only when its last checkpoint is older than the retention, since nothing can be trimmed past a checkpoint, or so rarely that it adds under 300 bytes to a seal.
We first exempted small tables from that rule. But 250 sessions in each group, written at nearly every seal, still used up the reserve of a small disk.
