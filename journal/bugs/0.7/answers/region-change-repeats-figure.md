# A region's change repeated an earlier window's figure

Status: fixed in 0.7. An outside check noted it by reading, beside [the same fault for labels](finding-states-old-figure.md).

In a window that is partial or cut short, a change that missing events could explain is repeated as it was. Its `now` was then an earlier window's, and nothing said so. The changes of merchants and sources did the same.

## Fix

Every change names the `window` of its figures. The dashboard goes by that in place of its guess, and `watch` prints the age of a repeated figure.

From format 12 on, the stored baseline ends with that window for each change. For fresh figures it stores only "the last window", so that the entries of a quiet time can still point to one copy of its bytes.
Before finalizing, a new publisher does not know the window of a change that it has to repeat, and leaves the field out.

## Cost

A few bytes for each change, in the result and in the baseline.

## Tests

`MarkedWindowsTest.aRegionsChangeThatOnlyMayLastNamesTheWindowOfItsFigures` had been expected to fail. The two tests after it change the publisher, in both formats. `LiveViewTest.aRepeatedChangeSaysHowOldItsFiguresAre` has the command.
