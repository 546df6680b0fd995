# The publisher reads what a partial result left out

Status: in force. Once a missing group is back, the number and span of its late events go into one record at the voters.

## The problem

A result that lacks a group says nothing of the late events that this group has saved in that window. They can be of any age, since a spool may wait for days. So by [the rule for doubt](doubt-once.md), one partial window leaves every earlier verdict unproven, for good.
Usually that group had no owner, and saved nothing late there.

## Options

None was built but the last.

| Option | Why not |
|---|---|
| Hold a partial window against the day before it only, as `late_events_exact` did. | A backlog of 25 hours in that window gives a false `met`, and the day before is lost to contracts for nothing. |
| Scan when someone asks. | The events are kept for an hour, and a month is judged later. |
| Let each group state a running count of its late events. | It changes the groups' state, their checkpoints and every summary, and gives no span. |
| Let the publisher scan the missing groups, and store the outcome. | Chosen. |

## How it works

Every five seconds the publisher looks at the gaps of the summaries that it has not yet seen. For a run that lacks shards, it scans those groups with a query's own machinery, and adds a line to `examined-windows`. If a group is still away, it tries again.
A line is a fact, so a node that lacks it only has more doubt. Release 0.6 ignores the record.

## Costs and limits

A healthy publisher reads each window's summary once more, mostly from its cache. The scan reads the missing groups' events of those windows once.

The record keeps 4,000 lines, and is not in a backup. A window whose events expired before they could be read, or that was partial under 0.6, is treated like a lost one after one to two days.
