# `dated=event` left out a fast sender's events, and called the answer complete

Status: fixed in 0.7. Expired early events cut their own windows short, and widen the upper bounds.

An outside check of marks found it. With a clock 30 s fast and a retention of 20 s, a query counted 160 of 320 events, and passed `complete_only`. A replay gave the same half.

**Cause.** The scan skipped trimmed windows outside its range, and noted nothing.

**Fix.** The search of the summaries hands on the number and span of the early events. The query lists that span as cut short if their windows are trimmed. A replay cannot say what it lacks, and gets 410. A group that cannot be searched outside the range now cuts it short, where it was listed as missing although its events were counted. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** Beside a sender that is ten minutes fast, the oldest ten minutes cannot be replayed by their own time.

**Test.** `QueryScenariosTest.earlyEventsThatHaveExpiredCutTheirOwnWindowsShort`.
