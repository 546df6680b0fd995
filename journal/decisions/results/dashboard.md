# The dashboard

Status: in force. uPlot and plain modules; it marks whatever is partial or stale.

**The problem.** Someone who has just been woken must see what the traffic is doing, and must never
take a partial or stale figure for a whole and current one. Users of other systems complain of
exactly that: partial answers with no mark on the graph. Up to 300 pages may be open, most of all
during an incident, when the cluster has the least to spare. And the build may need only Maven.

## What it is made of

| Option | For | Against |
|---|---|---|
| **uPlot from a WebJar, and plain modules** | 21 kB gzipped; bands and linked cursors built in; runs under a strict policy | axes, tooltips and marks are ours to write |
| ECharts or D3 from a WebJar (not tried) | tree layouts, more chart types | ECharts writes its tooltips as HTML, which hostile names make a risk; with D3 we would write the charts |
| A framework and a bundler (not tried) | familiar | Node in everyone's build |

The page is a function of its link and of what has arrived. Every control only changes the link, so
"link to any view" and the back button needed no code of their own. Strings become text nodes and
nothing else, and the policy (Trusted Types, with no policy allowed) makes any parsing of markup throw.
Escaping is not enough, though: a name can reverse the text after it, or differ from another only by
an invisible character. Those characters are spelt out.

The tests use Selenium, whose own jars are 13 MB. Playwright's came to 200 MB, which Maven would fetch
even for a first `./magpie demo` that runs no test. Three bugs were planted by hand, and each failed its
test: a shifted shard map, no limit on silence, and a token that outlived its tab.

## What a page costs

On one machine, three nodes, 16 regions, the default 15 minutes of history:

| | Requests | Bytes |
|---|---|---|
| First visit: the files | 24 | 70 kB |
| Later visits: the files | only the page itself | 2.5 kB |
| Status, stream and history | 3 | 1.3 MB |
| A minute of watching | none | the stream's six results |

300 scripted readers that asked one node for the status and the history at the same instant all had
it within 0.8 s, on a busy 32-core machine. A day of single results would be 120 MB, so beyond 384
windows the charts use `/v1/series`. They ask for whole steps only and draw the newest windows from
the stream, so the question changes once a step, and all pages ask the same one. The status makes
a node ask every other, so after the first it is fetched only while it is shown. A tab that has been
hidden for a minute drops its stream.

## Telling that something is wrong

- **Lost.** A paused node closes no connection, so `EventSource` would wait for ever, and it cannot
  send a token either. The page reads the stream with `fetch`, and gives up after 12 s of silence.
- **Delayed.** A result has no time of publication, so the page compares the next window's end with the
  time. It takes that from the stream's `Date` header. The test sets the browser's clock an hour ahead.
- **Redated.** The threshold of 1% is a judgement: that many misplaced events can be the whole of a p99's tail.

## Wrong guesses

- I took "more than 3 s after the grace" as the whole rule for a delay. But while shards are away,
  every window waits 8 s for them, so an amber banner would come and go over the red one every ten
  seconds. After a partial result the page now allows for that wait.
- I expected the bands to show in the small charts. A bound of under 1% is thinner than the line. They
  are drawn there all the same, and a region opens into three charts with close axes, where they do show.
- Intervals were first written out in full. One inexact count then cut every name to ten characters.
- A badge for a p99 at twice its median lit up by chance for regions with a hundred requests. It now needs 1,000.
