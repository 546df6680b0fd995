# The drill of certificates blamed a rolling restart for an earlier backlog

Status: fixed.

Found by a tester of the promises.

## How it showed

`audit/drills.py --seed 9403 certificates` on crowded cores reported late results under a rolling restart (P69). They were already 20 s late when the restart began, and caught up steadily during it.

## Cause

The drill was wrong. Before the rolling restart it has two of three nodes at fault. It then waited only for the window that was current when that wait began, so it could go on while results were still far behind.

## Fix

Since 36282cd7, the drill waits until the latest result is at most three windows old before its first rolling restart. Since the review, it also checks that this takes under 90 s.

## Cost

None.

## Test

The drill itself, with the seed 9403.

## Review

A developer who did not write 36282cd7 found that it had left the drill looser than before. The checks during the restarts were the same. But the limit of 11 s used to apply to the end of the backlog too, and now only the drill's general patience bounded the catching up: 120 s for the node's return, and 120 s more for the new wait.

The promises give 90 s from the end of the faults (P59). The limit of 11 s (P60) is for one fault at a time, and a backlog of two is outside it. So the drill now fails P59 unless results are on time within 90 s of the start of the node with its renewed certificate.
In one run with the seed 9403 on two cores, that took 41 s, and every promise was kept. No run has shown the new check failing.

A tester who wrote neither change read the new check, and did not run it. Its 90 s begin before the node's restart, so they cover readiness, repair and catching up together, as P59 does. The results must by then be at most three windows of 1 s behind, and the restarts are judged as before.
So the drill is as strict as the promises. All that it no longer demands is the limit of 11 s for the end of a backlog of two faults, which was never promised.
