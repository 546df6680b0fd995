# What the roll call costs

Status: a measurement. Its cost for a node grows with the cluster, but is small at 40 nodes. Not changed.

Status: counted, and not made cheaper.

Under a backlog the busiest of [forty machines](forty-machines.md) sent 13,000 packets a second to its peers, against 4,000 without. We suspected the roll call, since each node whose groups wait asks all others.

`CrowdScenariosTest` makes all groups wait, and counts the questions that the busiest node asks or answers in a second. With four sets of random numbers those were 96 to 182 among 10 nodes, and 234 to 391 among 40.
So the cost for each node grows with the cluster, but on quick links it is a twentieth of those 9,000 packets. Slow answers add repeats, which the count does not have.

With 1,000 nodes it may matter: a few had 500 to 900 connections, and one ran out of direct memory. We did not trace that. One guess is that all callers pass over a run of dead relays to the same live one. Another is the status survey, whose relays are the same for every asker.

A cost that does not grow needs one tree for all callers, whose nodes share answers and say how old they are. Each level then adds a pause before a window can close. It was not built.
