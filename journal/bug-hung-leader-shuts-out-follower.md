# A leader whose disk hangs shuts out a returning voter

Status: open. Found by an outside test of the voters of 0.4.0.

The leader's file system was frozen, and eight seconds later its link to one follower dropped packets for 1.2 s. Both healthy nodes then answered `latest` with 503 for all 100 s of the hang, and results stopped after a minute. `status` did not name the disk. That was so in 2 of 2 runs with three voters, and in one with five, which takes two such drops. The hang alone delayed nothing.

By reading, a voter states only what it has synced, so the leader's position stands still while the followers commit. The returning follower has heard a later one, and `Guard` takes the leader for a machine that went back. The other two still exchange pings, so nobody calls an election.

No fix was tried. A leader could resign when its own sync is overdue.

It has no test. One needs a hung disk and a lossy link together.
