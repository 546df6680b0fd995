# Beside a silent node, whole windows wait and are marked for batches of later ones

Status: fixed in 0.6, where [`cut_short` follows from facts](../../../decisions/windows/cut-short-from-facts.md).

In 0.5.0 it was: open.

Found by an outside test of the core's last fixes, on real nodes.

## How it showed

Windows lasted 2 s, and one of three machines lost its network for 20 s or was paused. Six senders with watermarks posted to the nodes in turn without awaiting answers, and repeated a batch elsewhere after 3 s.

16 of 20 windows had all their events, yet were `cut_short`, with every sender `behind`. They came 4 to 8.2 s after their end, although their last batch had come after 3.1 s.
With senders that awaited each answer it was 0 of 20, and with windows of 10 s it was 0 of 4. By reading, it takes a timeout that is longer than a window.

It came with [the fix for overtaken batches](../../0.5/ingest/overtaken-batches-not-awaited.md). Before that, most of these results came after 0.6 s, lacked a third of their events, and were rightly marked.
That fix stays, because the old bug redated events with default windows too.

## Cause

`Progress` keeps only the latest window's watermark, and advances `doneBelow` only while no batch before that watermark is missing. Such a sender always lacks some recent batch, so it is never done with an older window.
`LiveSessions` calls it stuck until `partial_after`, and `lacksBatchFor` then charges the window with a batch that belongs to a later one.

## Possible fix

For each open window, keep the first sequence whose watermark passed its end. This was not tried: there was no time left to test a change of the closing rule.

## Test

`RosterTest.aWindowOwesNothingForALaterOnesBatchHoweverLateItsOwnCame` is expected to fail: a whole window is said to lack 2,400 events. The test before it passes, with a late batch that comes within a window. Neither measures the wait.
