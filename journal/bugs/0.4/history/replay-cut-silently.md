# A replay that was cut short looked whole over HTTP/1.0

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A node was stopped while it sent a replay of 600,000 events. `curl -f --http1.0` exited with 0, and kept a part of the rows. So did plain `curl -f` behind nginx, which speaks HTTP/1.0 to the node unless it is told otherwise (P45).

## Cause

HTTP/1.0 has no chunks, so the node ended a streamed body by closing the connection. A node that dies closes it too. CSV and the range of results have no mark at their end.

## Fix

Each streamed body must now say how a cut would show to such a caller, and is refused with 400 if it cannot.

- A range of results is read once to measure it, and is sent with a `Content-Length`. Refusing it would have broken the dashboard behind nginx.
- The binary replay ends in a zero, and the event stream has no end. Both are sent as before.
- The CSV replay is refused, with a message that names the setting for nginx. It can take gigabytes, so a proxy would give up while the node measured it.

A CSV file that a stopped or killed node leaves behind still has no mark, although the transfer now always fails. Any start of a CSV file that ends with a row is a valid CSV file,
so only an extra last row could tell, and every program that reads the file would take that row for an event.

## Cost

A CSV replay needs HTTP/1.1 up to the node. Over HTTP/1.0 a range is read twice, and its first byte comes later.

## Test

`ReplayTest.csvIsRefusedWhereACutWouldLookLikeItsEnd` and `ResultsTest.aRangeOverHttp10NamesItsLengthSoThatACutShows`.

## Review

Someone else killed and stopped a node during CSV replays, directly and through nginx 1.22 with and without buffering and gzip. With HTTP/1.1 all the way, every cut was an error. A bare `proxy_pass` got 400, and whole ranges came through it.
A client that itself spoke HTTP/1.0 to an nginx with `proxy_http_version 1.1` still took a cut for the end. The node cannot see that hop, so `docs/reference/api.md` now says that every hop counts.
