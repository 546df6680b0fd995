# A host with a slow clock and no instance id lost every span

Status: fixed, [at the second attempt](#the-second-fix).

## How it showed

Two hosts exported without `service.instance.id`, and one's clock was ten minutes slow. From 390 s on, 19 and then 20 of its 20 new spans were rejected as too old to tell.

## Cause

A group that forgets a span keeps a bound on the times of [that span's source](../../../superseded/otlp-retries.md). Spans without a source share the names `otlp-0` to `otlp-255`, so the right clock raised the slow one's bound.

## Fix

A batch of such spans now names its exporter, a hash of all its resource's attributes, at the end of its session's name. The log already stores that name. The group keeps the bound and the share of memory under the exporter.
The source's name and the fingerprint are as before, so a retry reaches the same group and is recognised, also across the upgrade.

| Weighed, not built | Why not |
|---|---|
| Fall back on `host.name` for the source. This was the first plan | A gateway Collector can put its own host's name on a whole fleet. That fleet would get one source's 1,250 spans a second, and an SDK's retry through another gateway would go to another group and count twice. |
| Name the source after the hash | The same, for any attribute that a Collector adds to one try only. |
| Use the spare eighth of the fingerprint for the host | With 50 hosts, a slow one shares its value with a right one in a sixth of all fleets. |
| Take old spans without a source unchecked | A Collector's persistent queue would count them twice, without a sign. |

## Cost

These follow from the code, and were not measured.

- Each such resource takes 107 bytes for each ten seconds in every group, so up to 4 KB, and one of the group's 4,096 bounds. 500 of them take about a seventh of the room for spans on a 2 GB heap.
- Hosts with equal resources are one exporter. They get 1,250 spans a second in each group, where their 16 names got 1,700.
- Resources no longer share batches, so a Collector's export makes up to 256 for each. Beyond 15,096 batches it gets 413.
- If the attributes change between two tries, the bound and the spans that are dated over a minute ahead are looked for under the wrong exporter. Such a span can count twice. An exporter's own retry has the same bytes.

## Test

`TracesTest.hostsWithoutASourceAreEachHeldToTheirOwnClock`, with a right, a fast and a slow clock. On a real node the two hosts then lost none of their spans in eight minutes.

## The second fix

The last two costs were wrong answers, with one cause: a resource's attributes neither tell all hosts apart nor stay the same between tries.
So the exporter's name is deleted, with its memory and its limit on batches. The bound is that of `otlp-N` again, which a retry cannot change.

Below that bound a span is now taken if `SpanFilter` proves that it is new. Each span without a source also goes into a Bloom filter of 34 bits a span, in pages that are kept while they fit an eighth of the sessions' memory.
On a heap of 2 GB that is about 300,000 spans in each group: 80 minutes at 1,000 spans a second in all. A filter never misses a saved span. It wrongly refuses at most one old span in 70,000.
When a page is dropped, spans up to its newest time are refused as `too_old`. These figures are computed.

**No fix exists beyond that.** A new span of a slow host, and a late retry of a span of that same time, differ only in whether those ids were seen before. To tell them apart for ever takes memory for every span.
So one of the two must be treated wrongly, and a visible refusal is the lesser harm. This is worse than the first fix for one case: a host with a resource of its own whose clock is further behind than the filters reach. `service.instance.id` cures it.

`TracesTest.hostsWithoutASourceLoseNoSpanToEachOthersClocks` replaces the test above. It adds equal resources, and retries with other attributes that are late or dated ahead.
