# Node's `close`, used as a signal's listener, gave up after a millisecond

Status: fixed. Found by an outside reading of the clients.

With `process.on("SIGTERM", client.close.bind(client))`, Node passes the signal's name, which `close` took for its timeout. A timer treats that as 1 ms, so pending events were dropped.

A timeout that is no number now means the usual ten seconds. The test "close as a signal's listener does not take the signal for its timeout" failed before.
