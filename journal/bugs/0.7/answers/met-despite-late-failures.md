# An objective was `met`, with exact bounds, although its late requests missed the target

Status: fixed in 0.7. Whatever later windows may hold of a range widens its bounds or leaves it unproven.

An outside check of recorded fault runs found it. Fifty failed requests beside 1,000 good ones were saved late: in a window that was then published without their group, or 25 hours after their time. The verdict stayed `met` with 0 to 0 bad, and `complete_only` passed. A merchant's `upper` had the same hole, also for windows from before 0.6.

**Cause.** The upper bounds added only the late events that later summaries list by window. The verdict never looked at `late_events_exact`, the only sign of the others.

**Fix.** Events that are known only by number and span widen the bounds of each range that their span meets. A later gap is listed under `late_hidden_in`, and proves nothing until [the publisher has read it](../../../decisions/history/examining-partial-windows.md). It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** While a partial window is unread, `complete_only` refuses every earlier range. The day before a lost window is refused for good.

**Test.** `AnswerPropertiesTest`, and `HiddenLateScenariosTest`.

The script that found it sometimes asks for the publisher before there is one, and then cannot tell. A copy that waits for it showed both triggers on 0.6.0, and neither afterwards.
