# A voter whose quorum port is blocked keeps winning elections

Status: open. Found by an outside test of the voters of 0.4.0.

Packets to the leader's `quorum_port` were dropped, and its other ports worked. The healthy nodes answered `latest` with 503 for 72 s, 50 s and over 45 s in three runs. It showed in only 1 of 3 later runs. `status` said just that all were electing. The same rule on a follower cost nothing.

By reading, ZooKeeper picks the same voter each time, and the others then fail to connect. `LeaderFitness` probes only the peer port, and nothing remembers a term that failed to begin.

No fix was tried. A voter could stand aside after such a term.

It has no test, since the elections' outcome is by chance.
