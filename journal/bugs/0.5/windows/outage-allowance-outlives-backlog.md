# Results stayed late long after an outage's backlog was in

Status: fixed.

## How it showed

After a power cut of all nodes on full processors, results were on time again only after 105 to 154 s, where 90 s are promised. They stuck at 37 s late, which is the limit of 36 overdue windows of one second.

## The cause

In the record of seed 810802, no group served for about 28 s. The backlog was in 45 s after the cut, but the windows were released 138 s after it: five times the outage.
`ClosingRule.limitMs` gave that allowance to every window, even one that began a minute after the outage.

By our reading of the rule, two things then used it all up. On full processors, short gaps renew the trouble all the time, and a sender that has abandoned its session is then awaited up to the limit.
And one sender had an event from before 1970 in every batch, so each of its batches passed for backlog. Neither was isolated in a run.

## The fix

A window that began more than 4.5 s after an outage gets its allowance only until 4.5 s after the last late arrival. Events that are dated more than `max_wait` before the outage do not count as arrivals.
`ClosingRuleTest` has a window that must not wait, and one that must.

The same outside checker, seed and profile, with two power cuts of all on five cores, found the cluster well after 67 and 64 s, and every promise that it checked kept.
That is one run. The first had shared six cores with another cluster, and the old code was not run again beside it.

## What it costs

If a backlog pauses for over 4.5 s without a new outage, the later windows close without it, as after any other trouble. A batch with one misdated event no longer holds a window while an outage is remembered.
