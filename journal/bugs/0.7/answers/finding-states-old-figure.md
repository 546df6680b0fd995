# A finding said that half of a window's requests had failed, when none had

Status: fixed in 0.7, and so is [a region's change](region-change-repeats-figure.md).

An outside check of the record under faults found it in 0.6.0. An endpoint failed and recovered just as a large sender died, so a minute of windows was cut short. 11 of 14 findings gave `now: 0.5` for a window with 0 failures of 400.

## Cause

A window that may lack events cannot end a change, so the change is repeated with its old figures. `LabelBaseline` joined those to the new window's number, events and amounts.

## Fix

`ChangeList` keeps what it only repeats apart from what it finds. A repeated change keeps its whole earlier finding, as one whose row was absent already did. The other option was to state the new window's figure. That would list an endpoint as failing with no failures.

## Cost

A repeated change that was not among the twenty listed of its kind stays unlisted until a window confirms it.

## Tests

`LabelFindingsTest.aFindingThatOnlyMayLastKeepsTheWindowOfItsFigures`.
