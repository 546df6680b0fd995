# A sender that sends rarely, or was idle, owed nothing

Status: fixed.

Found by an outside tester who read the rule. A unit test then showed it.

## How it showed

A job sent 500 events once a minute. When a fault kept its next burst away, it owed nothing. Nor did a client that had sent only watermarks for two windows.

## Cause

The roster dropped a sender after one silent window in clear time. A session remembered only two windows' counts.

## Fix

A silent sender now rests in the roster for ten minutes, so its longest pause is learnt. It owes again from nine tenths of that pause on, and has ended after twice that pause.
Simply keeping it would have marked every window between two bursts after any fault. An idle session's last count fades by an eighth in each window.

## Cost

Senders that have ended keep their 1 KB for ten minutes, while the roster is under half full. A sender's second burst is still not expected, since its pause is not yet known.

## Test

`RosterTest.oneThatSendsOnceAMinuteOwesItsBurstWhenThatIsDue` and `aClientThatWasIdleForSomeWindowsOwesWhatItSentBefore` failed before.
An outside test showed the same on real nodes, with a third of a window missing. Its script no longer did after the fix, in one run.
