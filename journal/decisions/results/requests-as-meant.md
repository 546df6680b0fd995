# Requests that meant something else than was asked

Status: in force. Only the parameters in `openapi.json`, times for windows, and no path in a URL.

Used as an operator would, 0.3.0 gave three confident answers to questions that nobody had asked:

- `/v1/rollup?...&region=eu-west-1` gave the bytes for all regions. `complete-only=true`, the command's spelling, gave 200 for a partial range.
- Unix seconds as `from` and `to` gave 200 and `not_published`, for the year 2540.
- `magpie regions fix eu-west-1 --url http://proxy/staging/` changed the cluster at `/`, since `URI.resolve("/v1/...")` drops the path.

Nothing here was timed. None of it lies on an event's way, but for one look at an empty map in each `POST`.

## Unknown parameters

| Option | Verdict |
|---|---|
| Note which parameters a handler reads, and refuse the rest afterwards | Too late: an admin route has acted by then. |
| A list beside each route | A second list beside `openapi.json`, and a test to keep them alike. |
| **Read the lists from `openapi.json` at the start** | Chosen. A parameter that is not described cannot be used, and a route that is not described stops the node's start. |

Two special rules went with it: the one that kept `complete_only` from streams, and the one that noticed `name=AT&T`.
Reading every handler found one more of the kind: `time_only=yes` was taken for false, and so withdrew its batch.

The dashboard's page and files ignore their query, since mail and chat programs add to links.

## Times

A time names the window that holds it, at both ends of a range. An exclusive `to` would make "09:00 to 10:00" exactly an hour, but then
`from=T&to=T` would be empty, and a time and a number would follow different rules. The answer has `start_ms` and `end_ms`.

Taking a large number for Unix seconds was rejected: with windows of one second the two are the same, and a guess is what caused the fault.
A time without a zone is refused for the same reason. A time ago counts from the cluster's time, also in the commands, since a laptop's clock may be wrong.
The result for `/v1/windows/-5m` must not get the `immutable` header that a number gets.

The first plan was to refuse every window over a year ahead. But our own audit asks for `/v1/windows?from=0&to=2^40` in seven places, as the
documents allow: that list "is cut to the windows that are published". So there, and only for `to`, a huge number still means no end, unless it is a Unix time within a year of now.

## A path in a URL

Keeping the path was the friendlier choice, and does not work. The commands discover the other nodes and call them directly, and `load` and the Java client speak the binary
protocol, which has no path. So `NodeUrls` refuses a path, a query, a fragment and a user's name, for the commands, the bridge and the Java client alike.

Tests: `QueryTest`, `NodeUrlsTest`, `VerifyCommandTest`.
