# A leader whose disk hangs shuts out a returning voter

Status: fixed. Found by an outside test of the voters of 0.4.0.

The leader's file system was frozen, and eight seconds later its link to one follower dropped packets for 1.2 s. Both healthy nodes then answered `latest` with 503 for all 100 s of the hang, and results stopped after a minute. `status` did not name the disk. That was so in 2 of 2 runs with three voters, and in one with five, which takes two such drops. The hang alone delayed nothing.

By reading, a voter states only what it has synced, so the leader's position stands still while the followers commit. The returning follower has heard a later one, and `Guard` takes the leader for a machine that went back. The other two still exchange pings, so nobody calls an election.

## Fix

A leader resigns once one of its writes has taken three seconds, if a quorum of others is fit. A voter calls itself unfit after half of that, so that a stall of all disks ends no term. The wait is counted in ticks, and a pause of the process does not add to it. After ten seconds `status` names the disk.

The first version resigned through ZooKeeper's `shutdown`, as a leader with poor links did. The test showed that the term then went on for the whole hang, by reading because that call waits for the log first. The leader now only marks its server as failed.

Letting the leader state what it has applied was not built. It would let the follower in, and leave a leader that can note no restarted voter.

## Cost

One election when the leader's disk alone stalls for three seconds.

## Test

`SingleFaultTest.aLeaderWhoseDiskHangsResignsAndSaysWhy` fails without the fix. With the tester's script, `latest` was away for 100 s before, and not at all after.
