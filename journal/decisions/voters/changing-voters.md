# Changing the voters

Status: in force. Seats are fixed, and their holders change.

## The problem

The voters were a list in every node's configuration. A new address meant editing and restarting every
node, and a machine that voted could never be retired. Any cure has to keep the
[guard against old disks](old-disk-voters.md), whose argument counts quorums of a fixed set.

## Options

| Option | Why not |
|---|---|
| ZooKeeper's own reconfiguration | It would keep three good copies throughout. But the set of voters is then itself data that an old disk can forget, and both rules of the guard would need proving again for two sets at once. |
| Restart the other voters with a new list | Each restart leaves a voter unproven just when the newcomer is, so the metadata stops until all three meet. |
| Names in DNS | It works, and still does. It cannot move a vote to a node that exists, and not everybody controls their DNS. |
| **Fixed seats, whose holders change** | Chosen. A new holder is a replaced process with an empty disk, which the guard already survives, even if the old one lives on. |

The price is that a handover uses up the one bad disk that is allowed, until the newcomer has caught up,
and that the number of voters stays fixed.

## Who decides

Safety does not depend on who knows which address, so the first design was pure gossip, which needs no
quorum. On paper it failed: two operators who move different seats at once can seat two empty disks.
Letting the first proposal win at each voter cures that, but can split them so that neither gets a quorum.

So the two cases are kept apart. Another *node* in a seat is a compare-and-set, refused until the last
newcomer is proven. The same node at another *address* is gossip, and is what is left when there is no
quorum.

## Traps

- Seats were numbered by sorting the ids. After `n1` is replaced by `n4`, an operator will write
  `n2, n3, n4` in new files, and a wiped `n2` would vote as number 1, beside the real one. So a
  configuration yields to what proven voters say, and an answer counts only for the seat that was asked.
- The survivors must learn the new address without a restart. We change it in ZooKeeper's table of
  servers, in place. Without that, `SeatsTest` cannot get past the handover of the leader's seat.
