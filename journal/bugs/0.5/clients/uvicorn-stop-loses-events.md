# uvicorn's graceful stop lost a Python client's last events

Status: fixed. Found by an outside test of the clients.

After SIGTERM, 345 of 401 requests were saved. uvicorn finishes its requests, puts the default handler back, and raises the signal again. So Python runs no exit handler, and the last half second was lost unless the application closed the client in its lifespan.

| Weighed, not built | Why not |
|---|---|
| The client handles SIGTERM if nobody else does | uvicorn notes the default before it imports the application, and restores that. |
| The client wraps the present handler, and sends each event at once after the signal | It races the exit. And a library that replaces handlers undoes what gunicorn and asyncio have set for them. |
| An audit hook | Python raises no event for `signal.signal` or `signal.raise_signal`. |

## Fix

Importing the client wraps `signal.raise_signal`. If that is about to end the process with SIGTERM or SIGINT, the clients are closed first. No handler changes, and the process still ends by its signal.

## Cost

A function of the standard library is replaced. Code that took its own reference to it earlier, or uses `os.kill`, ends as after a signal from outside. While no node answers, a stop takes ten seconds longer, like a normal exit.

## Test

`test_a_server_that_ends_by_its_signal_closes_the_client` was expected to fail. `test_a_signal_that_the_process_outlives_leaves_the_client_open` guards the other side.
Under uvicorn 0.54, with one worker and with two, the client of 0.4.0 saved 377 and 386 of 401 requests. This one saved all.
