# A whole window can be marked after a fault is over

Status: fixed.

Found by the simulation's judge of `cut_short`, with fresh seeds.

## How it showed

In 4 of 201 runs, one or two windows lacked nothing and were marked, though they began over 5 s after the fault had ended. The seeds were 8018, 8042, 8051 and 8131.
All four had windows of 10 s, and senders without watermarks whose events come at random times. The faults differed.

## Cause

The random numbers had shifted, and the four seeds passed before any fix. So we fed the roster alone with a thousand windows of such a sender. In window 129 it owed 60 events of 250, with none missing.
In doubt, any sender's count was held against its last one or two, and three standard deviations of one count are only two of a difference. The same low count kept the sender in doubt.
By reading, an empty batch could also overlap the next one, so that one sender passed for several, whose count has no allowance at all.

## Fix

A count is judged only where senders share a name, and only batches with events show that. For any other sender, times or numbers say what is missing.

## Cost

None known.

## Test

`RosterTest.oneWhoseEventsComeAtRandomAndInTimeOwesNothingHoweverLongItIsInDoubt` failed before. [The judge's fresh seeds](../../../superseded/cut-short-by-one-rule.md#the-judge-came-first) are the other evidence.
