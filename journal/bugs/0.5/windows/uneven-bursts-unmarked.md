# A window that lacks an irregular sender's burst is not marked

Status: fixed. Found by a check of [the fix for rare senders](rare-sender-forgotten.md).

Two senders had 1,000 events every 40 s, and knew only a node that was then killed. Each lost burst's window had half of its events, and no mark, in 2 of 2 runs.

- One also sent a single event in each window between its bursts. `Progress.noteSeal` lets the count of a burst fade only through windows without any event.
- The other had skipped one turn. `Coverage.rest` expects a sender only after nine tenths of its longest pause.

## Fix

A burst's count fades by an eighth through any smaller window. A sender is expected after the pause that it has made in each of its last eight rounds, so a skipped turn changes nothing. It is part of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

## Cost

After a burst or a backlog, a sender that goes missing is overrated for some windows.

## Test

In `RosterTest`, `aClientWithAnEventBetweenItsBurstsOwesWhatItSentBefore` and `aJobThatOnceSkippedATurnIsStillExpectedAtTheNext` failed before.
