# A narrow declared view is as late as the widest

Status: open. Objectives and the built-in view do not wait.

An outside test had a view of ten rows 44 s behind beside twelve wide ones, on starved nodes, while objectives were at most 4 s behind. It keeps its own bounds, and loses a window only if the lag passes `retention`.

All declared views of a window are one entry of one log. [The decision](../../decisions/history/views-without-gaps.md#keeping-objectives-apart) has the other layouts, none of which was built. The likeliest is to store in the first lane whatever all owners have recorded, and to keep a view that was once wide out of it for an hour.

But that would make objectives wait for a declared view, so it needs a third lane with six more logs. [A quicker recorder](../../decisions/history/views-in-columns.md) has since kept the wait under 12 s beside seven views by merchant, at 600,000 events a second for each two-core node.

`ViewLagScenariosTest.aNarrowViewDoesNotWaitForAnotherDeclaredView` is expected to fail.
