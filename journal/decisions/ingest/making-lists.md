# Making and shipping lists of names

Status: in force. Each group makes a list from a sample of one token's events, tests it on later events, and senders earn its pieces with their own bytes. Later: [a short list needs less gain](../summaries/event-cost.md#floods). [The first list is rough, and a new owner waits](first-lists.md).

## The problem

[Form 6](form-6.md) needs a list of frequent names to get from 8.0 bytes an event to 4.9. Somebody must make the list, tell when it is stale, and bring 131 KB to each of up to 100,000 clients.
The prototype had one fixed list. Its design took the list from the group's counts at each seal, which would have told any sender the busiest merchants of all.

## Whose names

| Option | Why not |
|---|---|
| From the window's counts | Free, but those hold every token's events. |
| One list for all tokens that may read, and one for each other | A token that loses the scope must lose the list, and senders' tokens seldom read. Two rules for no gain. |
| One for each token's name | The owner knows the name already. But a name can be revoked and given to someone else, who would get the old holder's list. |
| **One for each token's secret** | Chosen. |

The *audience* is a hash of the token's hash. It travels with a forwarded batch, and is logged with the list. All senders of a cluster that is not secured share one, which no token has.
A batch that a node of 0.5 forwards falls into that one too, so on a secured cluster nobody is given a list made from it.
A list of another audience is refused like a retired one, and ids depend on the audience, so a guess at a list's content cannot be confirmed.

Only the four busiest audiences of a group have lists. So a token without one can tell that four others are at least half as busy. It learns no name.

## The sample

At the reference load a group has 1.9 M events in a window, and the merchant of rank 16,384 comes about twice in a million. So a thin, steady sample does not work: by arithmetic, one event in 32 finds about 3,000 names in a window, which cover 7 points less.
A *trial* therefore takes every event, for up to one window, and is rare. `RepeatedKeys` gives a name four bytes until it comes a second time, and ends the sample at 164,000 distinct names. So flat traffic ends it within a second.
The product's counter table was not used: with 32,000 counters its error would be about 8, where the counts in question are 3.

The list is then tested beside the present one on the events that follow. Judged on its own sample, a flood whose keys come in bursts looks perfect. A list's *worth* is the share of events that it covers, less its length as a share of a window's events, since each window logs it again. That one number decides all:

| Rule | Why |
|---|---|
| A new list needs 3 points more | Each client must be sent it. Flat traffic and pure floods get none. |
| One event in 64 is looked up in the list, and a loss of 10 points starts a trial | So does four times the traffic, as after a slow start. |
| Otherwise a trial comes every 30 windows, or after 1, 2 … 6 if the list covers under half | See the wrong guesses. |
| Trials get a sixteenth of the time, with credit for four | Traffic that shifts all the time cannot make them dear. |
| A list that is worth under 1.5 points for four windows is retired | This also covers senders that have gone, and outlasts a takeover. |

On real nodes the first list was logged 8.4 to 9.8 s after the first events, with 16,383 names and a worth of 0.86. Profiles on a busy machine gave about 100 ns an event during a trial, and 3 to 4 ns otherwise.

## Shipping

A node asks the owner for its lists once a second, while it has receipts to give. So forwarded and local batches are alike, and the path of a batch carries nothing for lists.

A connection is sent at most twice the bytes that it has sent. There is no limit for the whole node: this one already bounds a storm of connections, and a new version, by the traffic itself. It also serves the busy clients first, which decide the average.
Bytes an event, from the start of the load, at 750,000 events a second in four groups:

| Up to | 12 s | 22 s | 32 s | 42 s | 62 s | 82 s |
|---|--:|--:|--:|--:|--:|--:|
| From clients | 8.78 | 5.53 | 4.98 | 4.93 | 4.90 | 4.90 |
| To clients | 0.32 | 10.46 | 7.03 | 4.05 | 1.73 | 0.61 |

So the average client has repaid its list after about two minutes, and one that lives for less loses by it.

The first design let a client keep the old list until it had as much of the new one. Now the first piece replaces it. That is worse for some seconds after a slight drift, but right after a real shift, needs one list in each of three clients, and lets the old list fall idle without a refusal.

## Against 0.5.0

Both builds ran at the same time on the same four cores of a busy machine, so that they met the same noise. Each had three nodes with `standby = "follow"`, two groups, and 375,000 events a second from 750 sources: the reference load for each group and each source. The spans are 20 s.
CPU is of all nodes' threads but the compiler's. At this rate about half of it is the idle cluster's, so the threads that summarise are also given alone. Bytes are TCP's payload, and "stored" is what each copy is sent. Cells read 0.5.0 → now, and there were two runs.

| Traffic | Sent | Stored | All, ns an event | Owner and standby, ns |
|---|---|---|---|---|
| Reference | 9.1 → 4.85 | 6.9 → 5.05 | 1,491 → 1,283; 1,334 → 1,292 | 251 → 223; 237 → 265 |
| The 20 s after a total shift, with new clients | 9.1 → 6.2; 6.8 | 6.8 → 6.6; 7.1 | **1,196 → 1,309; 1,189 → 1,261** | 228 → 321; 223 → 329 |
| The 20 s after those | 9.1 → 4.95 | 6.9 → 5.3 | 1,368 → 1,208 | 265 → 221 |
| Flat | 13.0 → 11.4 | 11.9 → 11.6 | 1,409 → 1,347; 1,610 → 1,418 | 403 → 425; 462 → 446 |
| Half are new keys | 10.7 → 8.2 | 10.4 → 8.4 | 1,301 → 1,154; 1,335 → 1,216 | 318 → 290; 327 → 318 |
| 1,000 regions | 9.9 → 5.0 | 7.5 → 5.6 | 1,190 → 1,087; 1,331 → 1,222 | 305 → 311; 339 → 321 |
| Reference, TLS and a token; three runs | 9.2 → 5.07; 7.2; 4.99 | 6.9 → 5.2; 7.4; 5.1 | 1,865 → 1,651; **1,912 → 1,945**; 2,029 → 1,704 | 316 → 270; 351 → 396; 361 → 272 |

The goal of 5 bytes is met for what is sent, and missed by 1% for what is stored. The goal of no more CPU is missed by 6 to 9% for two windows after a shift: half of the excess is the trial.
The threads that summarise gain little here. A profile gave the owner 46 ns for counting, of 135; the rest is for each batch and each entry.
With TLS both builds were overloaded at their cold start, and in the second run the list was still on its way after a minute. That did not recur, and was not traced.
These runs checked only that every event had its receipt. One run of `magpie bench` at the same load found all answers right, and 17.5 bytes an event on the three nodes' disks together.
Receipts took 77 and 116 ms at p99 under the reference load, against 88 and 94. One flat run had 428 ms against 127, which was not traced.

## The client

[`ManyLists`](making-lists/ManyLists.java) is one process of a large load: 2,083 uneven clients in 256 groups, with batches of about 95 events. It times encoding and taking pieces, 20 to 60 s after the first.

| | ns an event | Garbage, MB/s | Heap, MB |
|---|--:|--:|--:|
| Form 5 | 59 | 22 | 6 |
| Form 6 without a list | 92 | 5 | 6 |
| With one list in the process | 135 | 4 | 7 |
| With 256, [a prefix made at each piece](making-lists/SharedLists.java) | 321 to 396 | 36 to 46 | 540 |
| With 256, and only prefixes of 1, 4 and 16 pieces | 197 | 5 to 8 | 220 |

So encoding is slower than it was, by cache misses in the list. In whole load processes, where recording and sockets take most, that stayed within the noise: 732 and 701 ns an event against 760 and 707.
The shorter prefixes cost 0.15 bytes an event while a list arrives. [Fetching the names in a loop of their own](making-lists/fetch-first.patch) before comparing them gained nothing.

The Kafka bridge still sends JSON. A batch with a list is known by its bytes, while the bridge must recognise its batch after a restart that has lost them. Its events are coded against a list when they are logged.

## Wrong guesses

- **That equal prefixes would be shared.** With four groups they were. On forty machines a process has eight clients for each group, each at its own pace, so nearly every piece made a new copy and a new index.
- **That a list with any worth could wait 30 windows.** Flat traffic over the old names left one worth 0.7%. It could not lose 10 points, so the traffic that came next had no list for minutes.
- **That a failed trial means flat traffic.** The traffic may have shifted between the sample and the test. Hence the short first pauses.
- **That asking a list for its size was free.** Admission asks at each batch, and the answer was summed anew: 10 ns an event, and 150 with 1,000 regions. The late events of a window had the same fault, for 20 ns.
- **That a trial lasts a window.** It waits while a window closes, so three trials used the credit for four.

## What checks it

`ListScenariosTest` has five kinds of fault at each of seven steps of a list's life, with events kept for two seconds, and random faults while lists change. `ListsIT` has a secured cluster, with forwarding, a shared source and a token's name that passes to another holder.
They failed for each of these planted bugs: a sample of all audiences, any audience using a list, an audience by the token's name, lists that a window does not state again, no test of a candidate, and both long pauses.
Offering a list before it is durable passed all 35 cases, since nodes ask only once a second. It now has a scenario of its own, which fails for it.
