# The Node client closed for good although its process went on

Status: fixed. Found by an outside test of the clients.

## How it showed

A `beforeExit` listener of the application started more work. On a real node, 1 of 31 events was saved, and the others were dropped with "it is closed".
Two more faults showed while that was traced. `close(null)` did not wait, and dropped what was pending. A listener that called `close()` or `flush()` kept the process spinning for ever.

## Cause

The client took the first `beforeExit` for the end of the process. `null` passed for a timeout of 0. Each call of `close` or `flush` scheduled a turn of the event loop, even with nothing to do, and so brought about the next `beforeExit`.

## Fix

At `beforeExit` the client sends what it has, with the last watermark, and stays open. If the process goes on for 100 ms, it takes that watermark back. Only `exit` closes it.

Each wait brings about another `beforeExit`, and nothing tells that one from one that the application's work caused. So waits that follow each other within 100 ms are limited:

| Rule | What would run for ever without it |
|---|---|
| They share ten seconds. | A listener, beside an `unref`ed timer that records. |
| There is no second one if the application has no listener. | Such a timer alone would take the ten seconds. |
| There is none for only the listeners' events, if they recorded the last time too. | A listener that records at each call. |
| After one has run out, there is none until something is settled. | A cluster that is down, beside a slow name server. |

| Other option | Why not |
|---|---|
| Ask `getActiveResourcesInfo` whether a listener has started work | It is experimental, and does not list all that keeps a loop alive. |
| Send from a worker thread or a child, within `exit` | It needs a file of its own at run time, which bundlers break. |

Neither was built.

## Cost

- An application with a listener, and with an `unref`ed timer that records faster than receipts come, ends ten seconds later. It was 23 ms.
- A window that ends between the last watermark and its retraction does not wait for this client. With windows of 1 s, 1 of those 31 events was redated.
- A listener that records at each call still has its last event dropped, with a warning. That call is normally one that the wait caused.

## Test

`exit.test.js`; seven of its nine cases failed before. The first case, run again on a real node, saved 31 of 31.
