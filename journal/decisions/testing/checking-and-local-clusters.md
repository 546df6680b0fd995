# Checking answers exactly, and running clusters on one machine

Status: in force. Keep every latency in four bytes, and find ranks digit by digit.

## The checker must keep up with the real load

A bound that is checked only at toy sizes is not checked: the counter tables are exact until they fill,
and the latency summaries until they compress. So `verify` has to count 30 M events every ten seconds.

A map of strings and a sorted list of boxed latencies would do for a test, and that is what the tally
is tested against. We did not time it at full size: 30 M boxed numbers alone are some 600 MB. A finer
histogram would be small, but it is the idea under test, and exact only to its cell. The tally instead
keeps names as bytes in an open-addressed table, and every latency as four bytes. It finds a rank digit
by digit, in three passes, so nothing is sorted and tallies merge by sharing their full chunks.

One reference window, on one thread of a busy 32-core machine, in three runs: 5.0-5.5 s to parse and
count (0.5-0.7 s of it to merge 16 tallies), and 0.4-0.5 s for the top list and 48 percentiles. Groups
are read in parallel. `verify --follow` checked five windows of a live three-node cluster at 3 M events/s,
each within 4-11 s of its end, for 54 CPU-seconds in all, on a machine with a load average of 130.

Three choices keep a pass meaningful:

- **Ranks are computed in decimal.** `Math.ceil(0.07 * 100)` is 8. A checker that made the same slip as
  the summary would agree with it.
- **A failed replay starts afresh.** Each group is counted into its own tally, which is dropped if the
  stream lacks its end mark. A window that cannot be read is a failure.
- **A replay is the cluster's own word.** It cannot show a lost event, so the end-to-end tests also
  keep every receipt, and demand that the replay and the results agree with those.

Readers listen to several nodes at once and take the first copy of each result. Failing over on a
timeout would add that timeout to every freshness figure measured while a node is paused.

## Which process is a node?

`cluster start` must start just the nodes that are down, and `cluster stop` must never signal a stranger.

| Evidence | Fails when |
|---|---|
| A stored pid | the number is reused, or names a zombie, which Java calls alive. In a container nobody may ever reap it. |
| The pid and its start time | the start time is derived from the boot time, which moves with the clock. |
| The port answers | the node is paused, or still starting. |
| **An argument that names the node's folder** | no case that we know of; a zombie has no arguments. |

So `cluster.json` is written and never read. A killed JVM loses its arguments a moment before its last
thread frees the ports, so a start waits briefly for those.

## Leaving nothing behind

A shutdown hook does not run on SIGKILL, and nodes that watched their parent would put a lab's concern
into the server and still leave the folder. A temporary cluster therefore has one more small process,
which blocks on a pipe from its owner. The kernel closes that pipe however the owner ends, and the
process then kills the nodes and deletes the folder. Nodes get their own `java.io.tmpdir` and no
`hsperfdata` file, since a killed JVM removes neither.

Tests run several clusters at once, and a port is free while its node is down. Each cluster holds the UDP
ports of the same numbers for its whole life, which reserves them among processes without a lock file.
