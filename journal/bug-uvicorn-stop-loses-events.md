# uvicorn's graceful stop loses a Python client's last events

Status: open. Found by an outside test of the clients.

After SIGTERM, 345 of 401 requests were saved. uvicorn finishes its requests, puts the default handler back, and raises the signal again. So Python runs no exit handler, and the last half second is lost unless the application closes the client in its lifespan, as the guide now says.

| Weighed, not built | Why not |
|---|---|
| The client handles SIGTERM if nobody else does | uvicorn notes the default before it imports the application, and restores that. |
| The client wraps the present handler, and sends each event at once after the signal | It races the exit. And a library that replaces handlers undoes what gunicorn and asyncio have set for them. |

`test_a_server_that_ends_by_its_signal_closes_the_client` is expected to fail.
