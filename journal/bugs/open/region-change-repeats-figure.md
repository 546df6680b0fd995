# A region's change repeats an earlier window's figure

Status: open. No fix has been tried.

In a window that is partial or cut short, a change that missing events could explain is repeated as it was. Its `now` is then an earlier window's, and nothing says so. An outside check noted it by reading, beside [the same fault for labels](../0.7/answers/finding-states-old-figure.md).

A label's finding names its `window`, and a region's does not. To name it, the stored baseline must keep that window for each change, which changes its form.

`MarkedWindowsTest.aRegionsChangeThatOnlyMayLastNamesTheWindowOfItsFigures` shows it.
