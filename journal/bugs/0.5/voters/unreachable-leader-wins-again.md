# A voter whose quorum port is blocked keeps winning elections

Status: fixed. Found by an outside test of the voters of 0.4.0.

Packets to the leader's `quorum_port` were dropped, and its other ports worked. The healthy nodes answered `latest` with 503 for 72 s, 50 s and over 45 s in three runs. It showed in only 1 of 3 later runs. `status` said just that all were electing. The same rule on a follower cost nothing.

By reading, ZooKeeper picks the same voter each time, and the others then fail to connect. `LeaderFitness` probes only the peer port, and nothing remembers a term that failed to begin.

## Fix

A voter whose leader never answered ignores that one's votes for the first two seconds of the next election, if it hears a quorum without it. `status` names the port and its voter.

That was not enough. Two voters still waited while the third was down. And three often did not ignore the blocked one at the same time: in 32 runs of the first test below, eight at a time, 8 took over 20 s.
So a leader to which no quorum came now also votes as if it lacked its last write, and loses the next tie. In 64 such runs none then took over 6 s. The guard still goes by its true position.

## The leader calls back

That left a voter with writes that the others lack. If they are not a proven quorum without it, only it may lead, and the cluster waited for as long as its port was blocked.

A follower's own quorum port is idle. So one that cannot reach its leader now listens there, and asks it through the peer port to dial (`CallBacks`). The leader dials only the address that it has for that seat, and begins with the follower's token.
From then on it is an ordinary connection, with the same TLS, checks and guard. The follower logs a warning that names the port.

Carrying the stream in requests on the peer port would also get around a port that is blocked on every host. It needs a pump, buffers and flow control of its own, and was not built.

We killed three real nodes so that one had the last writes, erased a second one's voter, and dropped all packets to the first one's port. One run each:

| | Results were on time again after |
|---|---|
| Before | not within 60 s, and no voter led |
| Now | 18 s, with the start of the nodes |
| Now, with TLS | 14 s |

If the followers' ports are blocked too, they still wait, and `status` names the port.

A tester of this fix let another program hold that voter's port after a crash of all. No voter led for 100 s, in four runs of four. ZooKeeper's leader does not begin without its port, and followers that the program accepted never asked for a call.
Now such a leader begins without a port, and a follower that once got no answer from a leader asks for the call before it dials. On busy cores, the tester's two cases were then well after 50 s and 20 s, in one run each.
`theVoterWithTheLastWritesLeadsThoughAnotherProgramHasItsPort` fails without this.

## Cost

An election can take two seconds longer after a term that failed to begin. A follower that cannot reach its leader spends up to half a second on asking to be called, and a second more if the call does not come.
While the port stays blocked, each new connection takes a second longer. The request is new, and a leader of 0.4.0 refuses it, so beside one only the first two fixes apply.

## Test

`SingleFaultTest.theOthersPassOverALeaderWhosePortTheyCannotReachAndNameIt`, which [is now two tests](../../0.6/testing/voter-led-before-it-named-the-port.md). Its first version passed without the fix, since the others may elect each other by chance. So it is sure to fail only if the port is not named.
The tester's script did not show the bug in one run before the fix, nor in one after it.
`twoVotersElectTheOneWhosePortIsOpenWhileTheThirdIsDown` fails without the second fix. Both now have a leader that does not call back, or they would no longer reach those rules.
`twoVotersGoOnThoughTheOneWithTheLastWritesHasItsPortBlocked` was expected to fail until the leader called back. `afterAStopOfAllTheVoterWithTheLastWritesLeadsThoughItsPortIsBlocked` has no overrule. No automatic test calls back under TLS.
