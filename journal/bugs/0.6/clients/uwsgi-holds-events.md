# Under uWSGI's defaults, the Python client sent only while a request ran

Status: fixed in 0.6. A worker now lets the sending thread run before it falls idle.

An outside review of 0.5.0 found it with uWSGI 2.0.21, four workers and one request a second. Fifteen seconds after the last of 30 requests, 24 counted, 11 of them redated, and 14 windows were cut short.

## Cause

Without `--enable-threads`, an idle worker keeps the interpreter's lock, so the sending thread stands still.

## Fix

In that mode the client uses the server's `after_req_hook`, which runs once the response is complete. The hook waits until the events are written, and then for their receipts, but only until another connection comes, and for a second at most.
uWSGI reads that hook once, when the application has loaded. Until the hook has been seen to run, `record` itself waits until its event is written, for 250 ms at most, and not at all while the cluster is in trouble.
Such a worker cannot send at each window's end, so it sends no watermarks.

| Option | Why not |
|---|---|
| Warn, and name the option | The answer stays wrong by default. |
| Always send from `record` | A request with many events would wait for each. It stays as the fallback. |
| uWSGI's timers | They need a master process, and tick in whole seconds, which is beyond the grace. |
| Switch threads on through the plugin's C symbols | It depends on private code, and a mistake crashes the server. |
| Send the far watermark with each batch | The next request would prove it false. |

## Cost, and what remains

The cluster gets one batch for each request, and windows wait for the grace. In an outage of over a second, a worker holds its events until a later request or a clean stop.
A worker that records in a signal handler of uWSGI also holds that event until its next request.

## Test

`UwsgiIT`, with a real uWSGI.
