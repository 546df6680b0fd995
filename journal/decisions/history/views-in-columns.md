# Views count in columns of numbers, and wide ones leave the owner at once

Status: in force. Results and objectives meet their goals under the goal's views. Labels in few combinations still cost more than in 0.6.0.

## The problem

[The bounded recorder](views-without-gaps.md#the-goal-and-what-stands-in-its-way) lost no window, but missed the speeds. Under twelve views and four objectives, results took 5 s and the declared views fell behind for good.

A profile of a node showed why. The owner's thread spent 84% of its samples on views. It recorded five declared views until they flooded, and threw that work away in every window. And each event followed about seven pointers in each view, to a row, its texts, its cells and its unit. A sixth to a quarter of the samples compared the bytes of texts, which had ceased to be the same objects once the caches were dropped.

## The design

- **Texts get numbers** once for all views, so a row's key is one word. A sweep frees the numbers that no row needs.
- **What an event changes lies in arrays.** The objects stay for what is rare: cuts, floors, failures and carries. So [the proof](../../../summary/proofs-views.md) and the stored bytes are the same.
- **Events wait in columns,** 2,048 at an owner and 48,000 in a replay, and each view counts them all in its turn.
- **Short loops that call nothing** take the events with a row, and then those that the floor takes. Only the rest go the general way.
- **Once one declared view floods, the owner records none of them** in that group for 30 windows. A replay is needed anyway.
- Where only listed merchants are counted, a sieve spares the others their numbers. An objective's one row is summed in registers.

## On a cluster

`scripts/views-load`, on three two-core nodes at 1.8 M events a second. That gives each node what it has in the goal, but the fullest has six groups of sixteen where the goal's has four at a higher rate. The cores were the nodes' own, but the host was busy. Each line is one run of four or five windows, which began 30 to 45 s after the load.

| Code | Load average | All, ns an event | Owners | Declared lane | Results, s: median, worst | Objectives after them | Declared views' worst lag |
|---|--:|--:|--:|--:|---|---|---|
| Before | 29 | 2,713 | 1,059 | 486, starved | 5.3, 7.0 | 3.4, 5.2 | 53 s, and growing |
| Numbers, arrays, waiting, and the rule for floods | 62 | 2,356 | 678 | 714, behind | 0.8, 1.4 | 1.4, 2.1 | 37 s |
| Also the short loops and the sieve | 57 | 2,226 | 508 | 1,034 | 0.7, 4.5 | 1.1, 1.2 | 19 s |
| **Also the sums in registers, and runs of 48,000 for 16,384** | 24 | 1,882 | 368 | 915 | **0.18, 0.25** | **0.33, 0.59** | 12 s, and every window whole |

The last line also had a quieter host and no profiler, so it overstates those two changes. The result of 4.5 s came in a run whose profiler shared the load's cores, and I did not find its cause.

At 200,000 events a second, a run of 200 s went through a kill, a pause of all for 65 s and a restart of all. Every view that was asked had all 39,184,567 events, and a replay confirmed one view's rows. **The goal itself, five nodes at 3 M for ten minutes, was not run.**

With no declared view and one objective, on one two-core node at 700,000 events a second, beside a node of 0.6.0 at the same time:

| Combinations of labels | 0.6.0: all, and owners | Now |
|---|--:|--:|
| 10,000 | 1,470 and 268, with a replay of every window | 727 and 356 |
| 1,000 | 467 and 183 | 510 and 204 |

The compiler took 29 of those 43 ns. A batch without labels is not read for the built-in view, as in 0.6.0.

## The recorder alone

ns an event from [ViewCost.java](views-in-columns/ViewCost.java), as medians of three to nine rounds, each on a core of its own. Its traffic is more spread out than the load's.

| Case | 0.6.0 | Before | Now | Now, if no event waits |
|---|--:|--:|--:|--:|
| Built-in, 2,000 tuples | 16 | 52 | 37 | |
| 1,000 tuples, with amounts | 36 | 97 | 66 to 80 | |
| 8,000 tuples, with amounts | 64 | 114 | 71 | |
| With a request id | 2,292 | 608 | 619 | |
| Built-in and four objectives | | 308 | 182 | 178 |
| Twelve declared views | | 1,541 | 838 | 1,066 |

So waiting gains a fifth in a replay. At an owner it gains nothing with batches of 250, and was not measured with small ones.

## The limit

With all in the first cache, this machine takes 0.5 ns for a bare increment, 3.5 for my look-up and 3 to add to a row. With the units, that is 10 ns for each view and event, and about 180 for twelve views with their decoding. I had expected 16 ns a view, and got 70.

In the declared lane of a node, by `perf`:

| Step | Share |
|---|--:|
| Making rows and cutting them again | 21% |
| Look-ups | 18% |
| Adding to rows | 12% |
| Floors | 11% |
| Reading the columns, and numbering texts | 9% |
| Units, apart from their look-ups | 6% |
| Keys | 4% |

The same loops take three times as long there as in the first cache. A wide view touches about 1.5 MB in its turn, and the host's other work shared the caches. I could not count misses, since the machine shows no counters.

## What failed

| Trial | Outcome |
|---|---|
| Numbers and arrays, with a call for each event | No gain for the built-in view (73 against 69), and a sixth with amounts. The calls and the lists of hits cost what the pointers had |
| [A look-up that guesses, more places, and the oldest keys placed first](views-in-columns/quicker-look-ups.patch) | 67 to 69 against 66 to 80, and 789 against 838: within the noise |
| Cutting at 1.25 times the limit, for 2 | A quarter fewer new rows and 7% less time, but bounds 15% wider |
| 4 floor cells for each row, for 8 | Twice the new rows, and bounds half as wide again |
| 16 cells | 63% fewer new rows, bounds a fifth tighter, and up to 10% less time. But twelve wide views would no longer fit one pass's room |

I also broke amounts that name no unit, since their empty text got the number of an absent one. No test of the summary had such an amount. I found it by reading, before any release, and `ViewLimitsTest` now has one.

## What stands in the way

- **Labels in few combinations cost 20 to 30 ns more than in 0.6.0,** which is 4 to 6% of a node. That release made one increment for a tuple, and this makes one for each label. A table of tuples in front would, by the figures above, win half of that back, and lose it again in small groups when it is spread over the labels. It was not built.
- **The declared lane has one thread on a two-core node.** At 915 ns, the goal's fullest node needs 0.7 of it, and that thread also rests during each close. A node waits for the others before it begins the next window, too. Twice the goal's load or views would fall behind.
- **A request id takes 600 ns on the owner's thread.** Its profile is flat: each tuple is copied out, parsed, and has four texts hashed. **With one, the goal is missed.** In the only run at full rate, the three nodes saved 748,000 of 1.8 M events a second, the owners took 2,050 ns, results up to 7.3 s, and objectives fell a minute behind. The load average was 87, so other work may have had the nodes' cores, and the load may have been the limit too. Afterwards no answer lacked a window. One of the fifteen came from a scan, since its view had not caught up when it was asked.
- **[A narrow declared view still waits for the wide ones,](../../bugs/open/narrow-view-waits-for-wide.md)** which under the goal's views is up to 12 s.
