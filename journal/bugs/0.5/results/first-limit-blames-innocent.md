# A first limit for "slow" named an ordinary source

Status: fixed.

## How it showed

A cold and starved cluster with windows of 1 s took `load --rate 100k --sources 100` (seed 569145230). Its seventh window named `api-49` as slow, with 113 of 1,168 events, although nothing was planted.
[The first trials](../../../decisions/results/suspects.md#whom-to-list) had seen the like in the fourth window, in 5 of 10,000 starts, and had let it be.

## The cause

The first window was cut short at 677 events, so some regions' first limits were the slowest of four or nine events, at half of the true p99. A tenth of those regions' ordinary events then counted as slow, and their sources were compared with the whole window.

There was a rule for this, which excused the slow events of a region that had outgrown its limit. It had three holes:

- It looked at the limit that was *planned* for the window, which by then was a good one. But results were late, so some groups still *used* the first. That was this case.
- It was a cliff: a limit from 1,000 events, or from a quarter of the window's, was trusted fully. Those were probably the five earlier cases.
- It trusted a large window that was cut short, although the events that arrive first are no fair sample.

## The fix

The rule is deleted. Each limit now states at most which share of ordinary events exceeds it: near 1% for the p99 of many events, and more for that of few.
Nothing is known of a limit from a window that was not whole, or of one below the plan. There, and wherever it is less, the share that the region really has in the window counts instead.
A name must have three times what its events would show by these shares, if they all came from the least lucky regions. A region's first whole window also replaces what it learnt from a part of one.

The summaries do not say in which region a name's events lie, hence the worst case. Always comparing with the worst region's real share would need no state, but one slow region would then hide the suspects of all others.

## What it costs

While some region's limit is rough, a name with few events needs a higher share of slow ones. But the old rule subtracted all slow events of such regions from every name, and so hid even a server that was 20 times slower. That one is now named in the fourth window.

## The tests

`BaselineTest` has `anOutdatedLimitBlamesNobody`, `aLimitFromAWindowThatWasCutShortBlamesNobody` and `aRoughFirstLimitStillNamesASlowServer`. All failed before.
`OrdinaryTrafficTest` now names nobody with the seeds 6,000 to 9,999, of which two had. The seeds 0 to 5,999 were run again later, after [the excuse had been narrowed](slow-source-no-suspect.md). They named nobody and showed no change, in 150,000 windows.
