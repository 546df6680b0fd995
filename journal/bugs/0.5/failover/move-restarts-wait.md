# A standby took the log from a healthy owner, and the window's wait began anew

Status: fixed.

Found by a review of the checks that had been eased.

## How it showed

All nodes paused for 4 s, and the owner was then stopped. Its heir rightly waited for a backlog. The result took 13.6 s, in 4 of 8 simulated runs.

## Cause

We first suspected a planned move. The log said otherwise: the owner "had stalled for 0 ms and held a window for 8373 ms". An owner that had *lately* stalled was allowed to hold a window only so long.
That dates from a time when a new owner closed by a deadline. Now it waits for the same senders, and from the start.

## Fix

The limit applies only while the owner is stalled. The memory of earlier stalls is deleted, and so are three rules that said when to forget them. Their scenarios stay.

## Cost

None known.

## Test

`QuietSendersScenariosTest.theNextOwnerStillWaitsForWhatAPauseBeforeTheStopHeldUp`, whose sender again never says that it is done. It passed with 12 of 12 salts.
The sender still leaves the stopped node. With tries at random, its own last batch came after 8.1 to 8.4 s in two runs of eight, and the window must wait for that.
