# After a long split, the election slept for up to two minutes

Status: fixed.

## How it showed

Found by two testers, of the failover and of the storage. All three voters were cut off from each other for 118 s, and the cluster was well only 101 s after the network was back (P59). After a cut of 28 s it took 37 s, and results lacked all shards meanwhile.

## Cause

The connections that carry votes have no timeout. The votes that were sent during the split stayed in them, and TCP doubles its pause between retransmissions up to two minutes. No voter connected anew.

## Fix

A voter that has been electing for five seconds closes those connections, and again every five seconds. Its next vote, at most half a second later, connects anew. The other voter then drops its end too. The same code serves TLS.

## Cost

A voter that waits long for a quorum makes a new connection to each live voter every five seconds. A vote that is under way at that moment is sent again.

## Test

`ElectionsTest.anElectionThatGoesOnConnectsAnew` shows the new connection. No test in CI makes the split itself, which needs a packet filter.

## Review

A tester who did not write the fix cut five real voters with TLS off from each other, under load. All was well 6 s after a cut of 60 s, and 5 s after one of 29 s. So it was after one voter's cut followed by another's crash, and after a pause of four for 40 s. Open files and threads did not pile up, and nothing was lost.
Three voters with TLS also recovered within seconds when a quarter of the election's packets were dropped, and elected leaders when its connections had a round trip of 0.4 s. With 1.5 s they never elected one, but the code before the fix did not either.
