# A group that is away owes its views, and readers add them later

Status: in force.

## The problem

[With no timer in the fold](views-without-gaps.md#what-ends-the-wait-for-a-group), one group that could not be served [held up every later window](../../bugs/0.7/views/views-wait-for-absent-group.md) of all groups, until their events expired. Going on must lose nothing either, since that group's events are still saved.

## The options

None but the last was built, so there are no figures.

| Option | Why not |
|---|---|
| Keep the healthy groups' events until their views are folded | One absent log would fill all disks, and the burn alerts would stay blind |
| Store later windows in a log ahead, and copy them once the group is back | No block or hour is made meanwhile, and for a log that never returns, none ever |
| Store the window, and later revise it with its blocks and periods | Up to a dozen entries for each window, each with a pointer that every reader must look up |
| Leave the blocks and periods above it unstored | Readers would need that window's entry for 400 days, and its log is trimmed in order |
| **Store the window, and the late part beside it** | Chosen |

I had expected to need revisions, as the first entry says. But a summary lists the shards and windows that it has, so a late part merges like any other. Blocks and periods are folded from the lanes' logs alone, and a reader adds the late parts of its range last. Nothing that is stored changes.

## When a lane goes on

A fold ends without a group if a round has failed to get it, and either the latest result lacks it too, or its owner could not read the entries. A group that is merely slow is waited for, or a wide view under load would end up in late parts, which are never rolled up.

The window must also be ten seconds old, so that an ordinary takeover leaves no debt. That timer decides only the order of the work, and never what is kept.

## Why nothing is lost or counted twice

- The debt is at the voters before the window is appended, and a new publisher reads the debts after it has fenced the lanes' logs. So it knows the debt of every stored window.
- A debt ends with a part, or when the group's log shows that the events have expired or are lost.
- A part is appended first, and then one write both ends its debt and names its entry. A crash between the two leaves an entry that nobody reads.
- A publisher may be deposed between its debt and its window, and the next may store that window whole. So the payer folds only the groups that the stored entry lacks. If that entry is trimmed by then, a reader still leaves out a part whose shards it has.

## What it does not do

An answer lists an owed group's shards under `missing` with the reason `shards`, and not as `not_folded`. Clients take every other reason to mean whole windows.

An owner that returns trims by `retention` at once. So a group that was away for longer loses its own part of those few windows, as its log then shows.
