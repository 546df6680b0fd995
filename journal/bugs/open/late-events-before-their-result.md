# A verdict leaves out late events whose window has no result yet

Status: open. A range learns of a late event only from the result of the window in which it counts.

An outside test found it. For 7.7 s after the receipt for 500 late failures, their range was `met` with no bad request, and passed `complete_only`. The next result put that right.

No fix was tried. Each answer would have to ask every group's owner for the late events of its open windows, so no range could be judged while any group has no owner. A batch that arrives just after the answer would be left out all the same.

`HiddenLateScenariosTest.aLateEventIsInItsRangesBoundsAsSoonAsItIsSaved` shows it.
