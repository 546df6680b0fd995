# A resumed bookie dropped the last copy of entries

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Members a and b acknowledged five entries that c lacked, and a's snapshot was taken before a mark had recorded them. Then a was resumed, and b lost its disk. The next takeover ended the log five entries early, although a's snapshot had them.

## Cause

[A resumed writer](../../terms/resumed-writer.md) could leave wrong bytes on the bookie of its own machine. So a resumed bookie dropped all that had come since its last mark, without asking whether another copy was left.

## Fix

The wrong bytes no longer get there, so the bookie drops nothing. To set the entries aside would have kept them for an operator only, and nobody could have told the right ones from the wrong.

## Cost

See [the resumed writer](../../terms/resumed-writer.md#cost).

## Test

`ResumedWriterTest.aResumedBookieKeepsWhatItHadBeforeTheSnapshot`.

## Review

Someone else read what the cut had guarded against. Wrong bytes now reach the writer's own machine only through a member that has missed all since the snapshot, which is the open case of the resumed writer. A run with real nodes and CRIU kept every receipt.
