# A query called a window whole that an outage had cut short

Status: fixed.

Found by an outside test of the answers.

## How it showed

Two of four nodes were down for 45 s, so results were partial. Senders backed off, and missed the moment when the absent groups returned and closed their windows.
A query then gave `complete` and no `cut_short` for windows that held as few as 2,200 of their 6,400 events, in 5 of 7 runs.

## Cause

A query took the mark from the published result. A partial result speaks only for the groups that it includes, while the query also scans the others, which are the very ones that had the outage.

## Fix

Each scan returns what the seals that it passes say their windows lack. For a window whose result is partial, the query sums those and judges them as the root does.

Marking every window whose result is partial would have been shorter. But a query is how a reader gets the whole answer for such a window, and `complete_only` would then have refused it for good.

## Cost

A few bytes for each window that lacks something. The 1% is taken of the partial result's events, since a filtered scan does not count the rest, so it errs towards marking.
While a node of 0.4 scans, every window with a partial result is marked.

## Test

`QueryScenariosTest.theSealsOfAGroupThatAPartialResultLackedSayWhetherItWasCutShort` failed without the fix. Its second case shows that a window whose backlog arrived stays unmarked.
