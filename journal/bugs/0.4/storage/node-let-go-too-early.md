# `drain` and `give-up` let a node go that was still needed

Status: fixed.

## How it showed

Testers had seen each once, and nobody had traced them. Both invite an operator to erase a disk that is needed. Two tests now show them on real nodes:

- A file in the way keeps an heir from opening its database. `drain` called the leaver "drained, and may be switched off" all the same.
- A node whose copies are whole, but whose storage has not opened yet, reports one short segment. `give-up` accepted it while it ran.

## Cause

`drain` asked only whether the node still had a seat. That ends with the handover's compare-and-set, but the leaver's database is needed until the heir has served.

`give-up` refused only a node that was well and had no short segments. Every node has some after each start, until it has read its disk, and during any repair. A node that had not joined yet did not answer at all, and so counted as gone.

## Fix

`replace-voter` first notes the leaver's seat in the metadata. The leaver is not drained while that note stands, which is until the seat's present holder has been seen to serve.
We first thought of asking the newest heir at each drain, with no note. But then no node could be drained while that voter is down, however long ago it had caught up.

Every node now answers `give-up` from its start. One that answers is accepted in three cases only: it has dropped the role `storage` while logs list it, it is a voter and there is no quorum, or `status` names it for a lost or damaged entry.
The last goes by the words of the status, since a takeover on any node may be the one that has found the loss, and a wiped disk does not know of its own. `DamagedJournalIT` fails if those words change.

## Cost

A handover takes a few more requests to the metadata. A running node whose disk is dead must be stopped before it is given up, and the refusal says so. That refusal takes about two seconds, since a busy node may miss one survey.
A node that runs but is cut off from the one that is asked still counts as gone.

## Test

`EarlyDepartureIT` has both cases. Each failed before the fix, on the drain and give-up code of 0.3.0.
