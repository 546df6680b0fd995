# Nested spans counted twice across a step of their host's clock

Status: fixed as far as a group's heap holds the marks, and narrowed beyond that.

## How it showed

The author of [the span index](span-index.md) found it by reading. The index looks for a span's partner in the runs that end after that span starts, and in the source's latest run.
A step of the clock between the two starts breaks the first rule, and a later export the second. Before the index, all marks were on the heap, and were found by id.

The new tests found an older case too. A root whose SDK sets `flags` left only the time of its end. So an inner span that came after it, from a clock that was set forward, counted as well.

## Fix

1. A root always leaves its id.
2. While spans take under 22% of a group's budget, their marks are copied to the heap (`SpareRoom`). A copy is found by id, so no step matters, of any size or direction. It lasts as long as marks did before the index.
   That room holds the marks of 1,400 spans a second, which is what a group took in all before. Above twice that rate, only batches with up to 64 marks of a kind are copied. Those are the rare marks of inner spans with `flags`, and those of quiet sources.
3. A busy source shows a step in its runs. If a run begins over 100 ms before the end of an earlier one, the clock may have been set back. A batch that was under way within 2 s of that end then looks in all later runs.
   Any gap between two runs may be a step forward, so a run counts as lasting until the next begins.

| Weighed, not built | Why not |
|---|---|
| Compare each run's times with its arrival | An export may wait for seconds or minutes, which looks just like a step back. And a replay knows the arrival only to a window. |
| After a step back, every batch looks in all runs since | It is exact for a busy source. But after a step of five minutes each export reads up to 300 entries, and a whole fleet may be stepped at once. |
| Always keep the marks on the heap | Without `flags` every span leaves two, so that is the old limit of 19,000 spans a second. |

## What remains

A pair counts twice if its first span's marks were not copied, or the copy has expired, *and* the runs do not show the step. They do not if the source ended no span during the later span or within 2 s of it,
if that span's end was read from the clock after a step back of over 2 s, or if old and new times are mixed in the run after a step forward.

No search by time can be exact. Such a span has the times of an ordinary one, and its partner may be any span of the last six minutes. So each span would have to be looked up among all of them, which at a million a second no default heap holds.
The exact alternative is to refuse spans whose marks do not fit, as before the index.

## Cost

A root with `flags` and a source takes one more SHA-256, and 48 bytes in the log in place of 32. That is what a span without `flags` takes, for which a million a second needed 8 cores and not 6. It was not measured again.
An arbiter keeps two marks for such a root too, so by arithmetic it takes 350 spans a second, as it did without `flags`, and not 700.

## Test

Three tests of `NestingMarksTest` step the clock by a day back to ten minutes forward, with and without `flags`, in both orders, and with and without room for copies. Twelve of their thirteen cases failed before.
