# How soon the metadata store is back

Status: in force. In about a second, after five waits were cut.

## The problem

A standby must write to ZooKeeper before it takes a log over. If the machine that failed also led
ZooKeeper, the election is on the way to the window's result. We allowed it 1.2 s.

## Where the time went, and what we did

| Wait | Cure |
|---|---|
| A client stays with a silent server for two thirds of its session, 4 s. Shorter sessions expired falsely in early measurements. | A heartbeat every 100 ms. If it is 200 ms late, ask the server on a second connection. If that is silent for 200 ms too while another answers, leave. |
| A client tries servers in turn, the paused one too, and sleeps a second after each round. | Ask all at once with `srvr`, and connect to the first that has a quorum. A node's own voter has a head start of 20 ms. |
| A client sleeps up to a second before each reconnection. | No setting changes this. We set its private `isFirstConnect` flag, and fail loudly if a later version lacks it. |
| One setting, `syncLimit`, bounds both a leader's silence and a follower's fsync. | We split it: 500 ms for the leader's silence, 1.5 s for the followers', 10 s for a disk. |
| A vote sent to a voter that has not yet noticed the fault is lost, and is sent again after 200 ms. | Again after 50 ms. |

What remains is the 500 ms of silence and the 200 ms that an election waits for a better vote. We had
expected blocking connections to a paused voter to matter, but ZooKeeper 3.9 makes them in the background.

## Measurements

Three voters and one other node, each a process in its own network namespace, each claiming a log
every 20 ms. The time runs from the fault until *all* survivors have won a claim begun after it. The
32-core machine was shared with other builds; its load average is given, as it shows in the figures.
Median and worst, in ms, of ten faults unless noted:

| The leader is | Load about 30 | Load 65 to 150 | Load 65 to 150, again |
|---|---|---|---|
| killed | 419 / 479 | | 461 / 629 |
| paused | 756 / 945 | | 883 / 1,026 |
| cut off | | 1,183 / 2,256 | 934 / 1,594 |
| *All four pinned to two cores that a busy loop keeps 80% full:* | | | |
| killed | | 655 / 948 | |
| paused | 890 / 1,099 | | 1,484 / 2,419 |
| cut off | | 1,012 / 1,661 | 1,581 / 2,531 |

So the goal is met while the machine has cores to give, and missed when it is oversubscribed.

With one cure taken out, and the leader paused:

| Without | Median / worst |
|---|---|
| the heartbeat (8 faults, load about 30) | 4,129 / 4,155 |
| skipping the sleep (load 65 to 150) | 1,905 / 2,525 |

False elections, with slow disks made by delaying every fsync:

| Condition | Elections | Longest gap between a node's claims |
|---|---|---|
| Two cores 80% busy, 120 s | 0 | 211 ms |
| One follower's fsync takes 2 s, 30 s | 0 | 276 ms |
| The leader's does | 0 | 144 ms |
| Every voter's takes 1.8 s | 0 | 3.7 s |
| The same with `syncLimit` not split | quorum lost | all 30 s |

A paused *follower* stalls the nodes that were using it for about 0.6 s.

## What is still slow

An election writes to disk several times. If the leader dies while one of the two survivors takes 500 ms
for each fsync, claims return after 3.9 to 5.4 s (four faults). Five voters should avoid that.

The probes were not tried with hundreds of nodes, each of which asks every voter some 40 times a second
at the start of an election.

To repeat the kill and the pause, on loopback:

    mvn verify -pl server -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false \
      -Dit.test=FailoverIT -Dfailsafe.failIfNoSpecifiedTests=false -Drounds=10

## A false alarm

Three times in the runs with 1,000 nodes, a follower logged "Severe unrecoverable error". Each stack was the same: its thread
that passes requests to the leader had written to a closed socket. Each time the term was ending, with the leader's links poor, and a
follower hangs up after 0.5 s of silence. ZooKeeper then stops that term's server, which it was about to do anyway.

To be sure, I broke a follower's socket under writes 30 times, among three voters in one process. That gave the same line 19 times.
The follower was back within 0.3 s each time, all three had the same digest and every confirmed write, and no thread leaked.
So only the line was wrong, and `LostLeaderFilter` drops it. The same words from a thread that uses the disk still show.
