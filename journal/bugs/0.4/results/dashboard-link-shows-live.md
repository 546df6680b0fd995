# A dashboard link that named a time showed the live window

Status: fixed.

## How it showed

`#at=2027-01-08T09:30:00Z` showed the live window, and did not say so. Whoever followed such a link from a ticket read the wrong figures.

## Cause

The page dropped every field that it could not read, and a link without fields is live. The same happened to a range with one end, a reversed range,
a time in milliseconds and a misspelt field. The dialog for ranges likewise moved a future range to the latest window.

## Fix

Links take RFC 3339 times and times ago. The page turns them into windows' numbers once, so `-5m` does not slide while the header says "Paused".
Any field that it cannot read gives a banner and no answer. A banner above the live answer was the other choice, but figures on the screen get read.

## Cost

A link with a stray field used to work, and now needs one more click.

## Test

`DashboardModulesIT.aLinkShowsTheTimeThatItNamesOrSaysWhyNot`.
