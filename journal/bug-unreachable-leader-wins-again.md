# A voter whose quorum port is blocked keeps winning elections

Status: partly fixed. Found by an outside test of the voters of 0.4.0.

Packets to the leader's `quorum_port` were dropped, and its other ports worked. The healthy nodes answered `latest` with 503 for 72 s, 50 s and over 45 s in three runs. It showed in only 1 of 3 later runs. `status` said just that all were electing. The same rule on a follower cost nothing.

By reading, ZooKeeper picks the same voter each time, and the others then fail to connect. `LeaderFitness` probes only the peer port, and nothing remembers a term that failed to begin.

## Fix

A voter whose leader never answered ignores that one's votes for the first two seconds of the next election, if it hears a quorum without it. `status` names the port and its voter.

That was not enough. Two voters still waited while the third was down. And three often did not ignore the blocked one at the same time: in 32 runs of the first test below, eight at a time, 8 took over 20 s.
So a leader to which no quorum came now also votes as if it lacked its last write, and loses the next tie. In 64 such runs none then took over 6 s. The guard still goes by its true position.

## What remains

If the voter with the blocked port has writes that the others lack, and they are not a proven quorum without it, only it may lead. Those writes may have been committed together with a voter that is down or has a bad disk, so going on could lose them.
That takes a stop of all, or as many other voters down as the cluster bears. `status` names the port. Fetching the writes through another port was not tried.

## Cost

An election can take two seconds longer after a term that failed to begin.

## Test

`SingleFaultTest.theOthersPassOverALeaderWhosePortTheyCannotReachAndNameIt`. Its first version passed without the fix, since the others may elect each other by chance. So it is sure to fail only if the port is not named.
The tester's script did not show the bug in one run before the fix, nor in one after it.
`twoVotersElectTheOneWhosePortIsOpenWhileTheThirdIsDown` fails without the second fix. `twoVotersGoOnThoughTheOneWithTheLastWritesHasItsPortBlocked` is expected to fail.
