# While a node hung, windows stopped being marked after the second

Status: fixed.

Found by an outside test of ingest.

## How it showed

One node was paused for 45 s, and two of six clients knew only that one. Two windows were marked. The next three lacked a third of their events, and were not.

## Cause

The roll call asked only nodes that owned a log or had a session. After 6 s the silent node had neither, so its outage seemed to be over.

## Fix

An ingest member that is away puts senders in doubt without being asked, for ten minutes. A session that a window closed without stays on the roster while it is in doubt.

This is part of [the one rule](../../../superseded/cut-short-by-one-rule.md), where the costs and the failed attempts are.

## Test

`ShortWindowScenariosTest.sendersWithWatermarksWaitForANodeThatHangs` failed without the fix.
