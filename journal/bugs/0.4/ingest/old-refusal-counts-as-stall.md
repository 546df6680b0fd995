# An old refusal made a prompt answer look like a stall

Status: fixed.

## How it showed

After an unrelated change, `anHeirWhoseStallEndedJustBeforeTheOwnerFailedSealsInTimeToo` gave its result after 14.1 s, where 12.5 are allowed. With 16 seeds it missed in four, and in two before that change.

## Cause

A node notes since when a group has owed it an answer, and only an answer of the group ends that. If a batch was refused while the group was away, and no other followed, the note stayed.
Seconds later a single retry came and was answered at once, but the node told the roll call that it had just held a batch for long. Every group then waited another 4.5 s for its missing senders.

## Fix

The note begins anew with a request that finds none under way, and none answered for three seconds. Refused senders try again sooner than that. It costs nothing.

## Test

That scenario, in `StutterScenariosTest`. All 16 seeds now give 11.9 to 12.1 s.
