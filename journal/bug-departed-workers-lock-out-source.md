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
What they leave is one session without a name, which has the stamp of their newest batch. A stamped batch of that source from no later than that gets 409, unless its session is known. So no retry counts twice, and known sessions, other sources and other kinds of session are not touched.
Only stamps from before the oldest open window are forgotten. A replay retires nothing, which is safe since it then knows more. It needs format 10, because 0.4 would not heed the bound.

## Cost

A retired session's retry gets 409 in place of its receipt. So does a new worker whose first batch is older than all that its source still remembers. By arithmetic, that is 73 minutes at 2.2 workers a second, and 97 s at 100.
A source is still refused if it begins about 9,000 sessions within two windows, or has over 10 workers a second killed. `MagpieSessionsFilling` still counts departed sessions. Listing them sorts a group's sessions once in a window, while room is short.

## Test

`SessionsTest.workersThatHaveLeftDoNotLockOutTheirSource` was expected to fail, and passes. `aRetiredSessionsBatchIsNeverTakenAgainAndNoOtherSenderPaysForIt` and `workersThatWereKilledMakeRoomAfterFifteenMinutesButNotBesideTheLastRelease` are new.
