# Short-lived workers use up their source's sessions

Status: fixed. Found by an outside test of the clients.

Forked Python workers each recorded ten events and closed the client. After 9,686 of them, new ones got 429 "too many sessions" and lost their events, unconfirmed. By arithmetic, 2.2 new workers a second are enough.

Each process is a session. A group keeps it for 15 minutes plus the retention, even after its last watermark has said that it has left.

## Options

- Expiring such a session after 15 minutes is safe, but only raises the rate fivefold.
- Making it a tombstone at once moves the limit to the 4,096 tombstones. It would push out those of other sources, and recent times would reach the bound that quiet sources share.
- Workers could take turns in a few sessions. That needs a sequence that is shared between processes and survives a kill.
- **Retire sessions only when a new one would be refused, oldest first.** Chosen: nothing changes until the room is used up, and then as little is forgotten as can be.

## Fix

`Departed` lists the stamped sessions that have left with no batch missing, and those that have been silent for 15 minutes, as after a kill. The source gives up its oldest, or the token does if it is the one at its limit.
Each leaves 32 bits of its name's hash in `RetiredNames`, and a batch under such a name that is no newer gets 409. After 15 minutes the names give way to the source's usual bound on times.
A replay retires nothing, which is safe since it then knows more. It needs format 10, because 0.4 would not know the names.

## The first fix lost events

It kept no names, but raised one recent time for all stamped sessions of the source. That seemed to hit only a worker whose first batch takes minutes. A tester of the fix ran 30 jobs at once under a limit of ten sessions, and 110 and 150 of their 300 events counted.
A batch that waits for room keeps its stamp, so the very retirement that made room made it too old. No bound on times is recent now.

## Cost

A retired session's retry gets 409 in place of its receipt. A name takes 8 bytes for up to 20 minutes, and all take an eighth of the sessions' budget at most. By arithmetic, a source on a 2 GB heap is now refused at about 200 workers a second, or at 10 if they are killed.
A new session passes for a retired one once in 17,000 at that rate, and then loses only batches that were made before the last retirement.
`MagpieSessionsFilling` still counts departed sessions. Listing them sorts a group's sessions once in a window, while room is short.

## Test

`SessionsTest.workersThatHaveLeftDoNotLockOutTheirSource` was expected to fail, and passes. `aRetiredSessionsBatchIsNeverTakenAgainAndNoOtherSenderPaysForIt` and `workersThatWereKilledMakeRoomAfterFifteenMinutesButNotBesideTheLastRelease` are new.
`workersThatWaitForRoomGetItOnceOthersHaveLeft` has the second find. On a real node, all of the first finder's 15,000 workers now save their events, and so do the second's 30.
