# Short-lived workers use up their source's sessions

Status: open. Found by an outside test of the clients.

Forked Python workers each recorded ten events and closed the client. After 9,686 of them, new ones got 429 "too many sessions" and lost their events, unconfirmed. By arithmetic, 2.2 new workers a second are enough.

Each process is a session. A group keeps it for 15 minutes plus the retention, even after its last watermark has said that it has left.

No fix was built. These were thought through:

- Expiring such a session after 15 minutes is safe, but only raises the rate fivefold.
- Making it a tombstone at once moves the limit to the 4,096 tombstones. Each that is pushed out raises the time below which the source's batches are too old to tell, so live senders' retries would end as `unknown` far sooner than the promised 15 minutes.
- Workers could take turns in a few sessions. That needs a sequence that is shared between processes and survives a kill.

The first two change what a group computes from its log, and so need a new format.

`SessionsTest.workersThatHaveLeftDoNotLockOutTheirSource` is expected to fail.
