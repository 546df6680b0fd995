# Suspicions that nobody has shown

Status: a review. A list of what reviewers noted by reading, and nobody has shown.

Those who tried to break Magpie and [the fixes](../bugs/list-at-0.5.md) noted these by reading, or saw them in single runs that nobody traced. None has a test. Each needs to be shown and fixed, or refuted.

## Seen, but not traced

- In one run of the drill `certificates` on crowded cores, results stopped for 15 s after the clean stop of the node that led the metadata, where the check of P69 allows 11.
  An election interrupted the handover of five groups, but all were served again after 4 s. Receipts went on, and one window stayed open for the whole time. No result was partial. A run alone on its cores passed.
- With two of five nodes paused, a partial result took 11.2 s, where P62 allows 11.
- On a link of 25 kbit/s, the Java client had receipts for 12,000 events in a run in which it had 16,550 before [its timeout was capped](../bugs/0.4/clients/client-waits-ten-seconds.md). At 10, 50 and 100 kbit/s the two were about equal.
- The servers take [13 to 17% more CPU](../measurements/cost-of-the-fixes.md#version-030) than before the fixes. Which fixes take it is not known.
- One process with a Java client ended unexplained in a test of long pauses. Six more clients in two later runs did not.
- On three cores that held nine processes, two recoveries took 91 s and almost 100 s, where P59 allows 90.
- At a million events a second on seven cores, a torture passed although a result took 41 s.

## Noted by reading

- What a node [passes on for others](../bugs/0.4/ingest/bad-link-stops-forwarding.md) is bounded for each connection, but has no share of its heap. [Fixed in 0.7](../bugs/0.7/ingest/relay-has-no-share.md).
- A group that refuses its senders for lack of memory counts as [quiet at a clean stop](../bugs/0.4/windows/stop-lets-sender-hold-window.md), so its next owner may wait less for their backlog.
- Nodes of 0.2 that still run can write their presence into a new cluster's metadata at the same addresses, which a tester saw. They might write a manifest too. That was [tested and closed](../bugs/0.4/voters/old-nodes-write-into-new-cluster.md).

## The closing rule

A reviewer found that a sender which trickles late events 52 s after an outage of 30 s can hold a window for 68 s, where the earlier rule allowed 8 s ([the review](review-of-the-closing-rule-tests.md)). That is within the stated five times an outage, but has no test.

## Leads from the checks of 0.5

None of these was fixed, and none has a test.

- By reading, the chart's Service empties when the voters lose their quorum, since `/-/ready` needs it. Keeping unready pods in it would send clients to dead ones, and the same probe paces upgrades and evictions.
- One disk from a drill that replaced most voters stops the real cluster, until `latest-voters` is deleted.
- Small nodes refused batches of 5,000 events with 200 regions. By reading, 0.4.0 does too: `BatchSize`, `WindowCharge` and `GroupMemory`, which set that limit, have not changed. It was not run.
- Results once stopped for 65 s after a clean restart, with `partial_after = "never"` on crowded processors.
- After a crash of all nodes for 18 s, beside senders that always date 2% of their events late, no result came for 50 to 100 s. `status` named nothing.
- A punctual exporter without a source had its first two to six windows marked `cut_short`, in 3 of 4 runs. 0.4.0 marked none.
- With shared source names, some whole windows were marked for up to 30 s after a restart.
- By reading, a new node of 0.4.0 can join between the list of members and the write of `upgrade --finalize`.
- By reading, `/-/safe-to-stop` ignores a draining node that is down, even if its drain has not ended.
