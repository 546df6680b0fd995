# Placing groups by load

Status: overturned. By weights that one node wrote, seldom. Later: A node [gives logs away when it is late](late-owners.md), and there are no weights.

## The problem

Placement counted logs. With few or uneven sources some groups carry many times the events of others,
and two of those on one node set the limit of the whole cluster. Every move costs a replay, so a cure
that chases noise is worse than the illness.

## Where the weights come from

Every node works the plan out for itself, so all need the same weights.

| Option | Why not |
|---|---|
| Each owner writes its groups' rates | Every node watches that. A daily tide would rewrite all of them, again and again. |
| Owners gossip | Nodes would plan from different numbers, and hand a log back and forth. |
| One node orders the moves | A master, and the even spread that all others compute would undo its orders. |
| **One node writes relative weights, seldom** | Chosen. The publisher's node asks the owners every 10 s. |

A weight is a group's rate over the mean, where an idle group counts as 1,000 events a second. It is
rewritten when three rounds in a row are off the same way, by 30% and by four tenths of the mean. So
there is at most one write in 30 s, and none for a tide. With one round in place of three, a hot spot
that wanders every 15 s moves logs in the simulation; with three it moved none in the test's two seeds,
but did in 7 of 300 others. It now takes four rounds ([bugs-found.md](../../bugs/before-0.3.md)).

The price: that one node talks to every owner, so to as many nodes as there are groups. And a load that
swings more slowly than a minute is followed.

## The plan

Moving one log at a time from the heaviest node to the lightest gets stuck. With weights 50 + 50 on one
node, and 80 and 70 in tens on two others, no single move helps. A swap would, but owners move their
logs independently and plan again in between. Once the hot log has moved, the best single move is to
send it back.

So there are two passes. Hot logs, of twice the mean or more, are spread as if there were no others.
The rest then fill the gaps. No light log can push a hot one, so a half-made plan does not undo itself.
That is an argument and not a proof: `PlacementTest` makes the moves of 2,000 random cases in random
order, and all come to rest with the hot logs apart.

## A run

Three nodes on one machine took 200,000 events a second from nine sources. The weights were written once,
41 s after the groups were first claimed, and four logs moved. They were not written again in the two and a
half minutes that followed, in which the cluster doubled and halved.

Doubling moved 16 logs in that run, against 8 or 9 with even load. Idle groups weigh 1, so many of them move
to even out a little, and the new nodes were ready at two different results. They are also the cheapest
to move, so we left it.
