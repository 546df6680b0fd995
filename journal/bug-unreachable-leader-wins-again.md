# A voter whose quorum port is blocked keeps winning elections

Status: fixed. Found by an outside test of the voters of 0.4.0.

Packets to the leader's `quorum_port` were dropped, and its other ports worked. The healthy nodes answered `latest` with 503 for 72 s, 50 s and over 45 s in three runs. It showed in only 1 of 3 later runs. `status` said just that all were electing. The same rule on a follower cost nothing.

By reading, ZooKeeper picks the same voter each time, and the others then fail to connect. `LeaderFitness` probes only the peer port, and nothing remembers a term that failed to begin.

## Fix

A voter whose leader never answered ignores that one's votes for the first two seconds of the next election, if it hears a quorum without it. `status` names the port and its voter.

Having the leader stand aside was not built. It learns of the failure only after five seconds, and the others after one. Meanwhile each of them finds the other still following it, and joins it again.

After a stop of all, three voters still wait if the one with the blocked port has writes that the others lack. Only it may lead then, since going on without those could lose committed ones. `status` names the port there too.

A tester found that two voters also wait while the third is down, if the one that wins has its port blocked.

## Cost

An election can take two seconds longer after a term that failed to begin.

## Test

`SingleFaultTest.theOthersPassOverALeaderWhosePortTheyCannotReachAndNameIt`. Its first version passed without the fix, since the others may elect each other by chance. So it is sure to fail only if the port is not named.
The tester's script did not show the bug in one run before the fix, nor in one after it.
