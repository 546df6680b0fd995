# A rough first list, and none at a takeover

Status: in force. The first list is made of 100,000 events. A list that is rough or inherited is put to a trial only after a prompt close, or else after two to four windows, and that trial samples evenly.

## The problem

[A trial](making-lists.md) costs 100 to 160 ns for each event that it samples, two or three times what counting does. It took every event until its sample was full, and every new owner began one at once.
So it came exactly when a node had least room. After a restart of all it took 1.2 of the 2.6 s that one node's groups used for their backlog ([the bug](../../bugs/0.7/ingest/new-owner-samples-its-backlog.md)). And a new cluster had no list for about ten seconds.

## The options

| | Seen | Verdict |
|---|---|---|
| A first list of 100,000 events | With it, a node's groups took 54 ns an event, which is about their warm cost | Chosen. By arithmetic its trial costs a tenth of a whole one. |
| The better list two windows later, in all groups at once | The groups' threads went from 0.47 to 1.0 cores for five seconds | No. |
| The same, sampling at most 2 M events in a window | From 0.52 to 0.83, for ten seconds. The next result was over 4 s late, with a refusal for lack of memory | No. |
| **The same, after two, three or four windows, by a hash of the group** | On a single node, from 0.22 to 0.30 or 0.43, where it had been from 0.19 to 0.46 | Chosen. |
| After six windows | Not tried | Events would be larger for over a minute. |

Unless it says otherwise, three one-core nodes took 7 to 7.5 M events a second, once for each row.

That wait is for nodes with a backlog. One with room was still shipping lists in its second minute, so a close that takes under 4% of a window now ends the wait.

An inherited list is still watched. If it loses ten points of worth, a trial begins at the next window's end, and a useless one is retired as before.

## What it gains, and what it costs

Alone, the rough list did not lift [five cold nodes](../operations/pacing-the-jit.md#what-failed) out of their overload: they saved 3.1 M/s against 3.0. It was not taken out of the final build to see what it gains there.
A busy cluster now ships two lists to each sender in its first minute, and has the good one 10 to 40 s later. Audiences with under 100,000 events in a window and a group get their first list as before.
