# The dashboard stated false bounds and hid dead nodes, and silent regions vanished

Status: fixed.

## How it showed

In a trial of 0.3.0 in Chromium on three local nodes, made as an operator would make it.

| Fault | Cause | Fix |
|---|---|---|
| After its node was killed, the page moved and stayed a green "Live". Groups with two copies stayed green. | The status was fetched only for the nodes' view. A group was thin only if another had more copies. | The status is fetched every ten seconds and after a move. A banner and the header name the nodes that are down. A group is also thin if only dead machines keep it under three copies. |
| An outage looked like an exact collapse of traffic. | No result said otherwise. | [`cut_short`](../../../superseded/cut-short.md). The page also leaves out the change between two windows if one was cut short. |
| "At most 65 requests" for a merchant in a missing shard, which had about 20,000. | Each view decided by itself what a partial answer means, and the merchant's panel had not. | One function, `lacksOf`, says whether an answer is partial, cut short or sampled, and all views ask it. The panel then gives only a lower bound. |
| A name with a trailing space got "at most 60 requests". `shop_1` could not be looked up beside `shop_12`. An unlisted merchant got the bound of all the unlisted. | The search took its text as it was, offered a look-up only without matches, and the heading never asked the node. | Spaces and invisible characters at the ends are dropped. The look-up is offered unless the very name is listed. The heading asks `/v1/merchants`. |
| The copied link named the dead node. | It was the address bar's. | It names the node that is read. Without a clipboard, a dialog shows it. |
| With two nodes down, the banner listed groups and `java.util.concurrent.TimeoutException`, beside a green "Complete". | It repeated the status's first three reasons, and `Futures.messageOf` gave the class of an exception without a message. | It names the nodes. A timeout reads "no answer came in time", in `status` too. An overdue live page says "Outdated". |
| A silent region left the page, `top` and `/metrics`. | A result lists only regions with events. | Those three add the registered regions with 0. |

## Choices

- **Silent regions are not in the result.** The list of regions is in the metadata and changes, so two publishers could make different bytes of one window.
- **Nor are they in a series' points.** A point is documented to say what a rollup would, with three percentiles for each region, and a program that reads those would fail on a region with none.
  The series has a further field, `region_events`, with one count for each point. It covers the regions that have events somewhere in the range, so that the answer never changes.
- **A status makes a node ask all others,** which is why the page used to avoid it. Each visible page now asks six times a minute, and a node shares one survey among its readers. That cost was not measured on a large cluster.

## Tests

Three stories in `DashboardModulesIT` run the whole page on made-up answers, and `DashboardIT` sees two paused nodes named. `AnswerMetricsTest`, `ResultViewTest` and `CutShortScenariosTest` have the silent regions.
