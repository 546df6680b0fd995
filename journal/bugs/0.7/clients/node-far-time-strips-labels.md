# In Node, one absurd time took the labels and amounts from its batch

Status: fixed in 0.7. Form 6 takes any time.

An outside test gave one event in 500 its time in microseconds. Three quarters of the others lost their labels and amounts.

## Cause

A step between such times does not fit a number, so the batch went in rows, which have no labels.

## Fix

Those steps are computed as `BigInt`. Batches with ordinary times keep their bytes.
The first version kept at most 48 low bits, so a batch of only far times had more high bits than a node takes. `ClientListsIT` showed that.

## Cost

None for ordinary times.

## Tests

`ClientLabelsIT.anEventWithAnAbsurdTimeCostsNoOtherItsLabels`.
