# What an event costs its owner and its client

Status: in force. A batch is decoded once, and the client's cache misses overlap. Counting itself gained only 4%, and there is still no gate.

## The problem

At 12 M events a second the groups' threads took 0.79 of the servers' 2.9 cores, and the aim was 0.35. Counting took 0.47 of it, the memory shares 0.11, and the probe of a list's coverage 0.03.
The Java client spent 53 ns an event looking names up in its list.

**The aim was missed.** The work around counting is mostly gone, but a replay takes 27.6 ns an event, where the goal is 25.

## How it was measured

The machine was a shared EPYC on which the simplest loop takes 0.7 to 1 ns an element. Two runs of the same code differed by up to a factor of two.
So in [Turns.java](event-cost/Turns.java) several builds take turns on one thread, a tenth of a window each. Two copies of one build then differ by 0 to 6%.
Real nodes were four with one core each, at 3 M/s from 1,500 sources. Old and new nodes ran in one cluster.

## Each step

| Step | Before | After | Measured by |
|---|--:|--:|---|
| The shares sample a batch while it is recorded. They used to decode all its columns for a look at 16 events | 0.037 cores | 0.012, of which 0.004 is decoding that counting needs anyway | two profiles of real nodes; the second machine was quieter by about a third |
| The probe takes a rank as covered, and searches only for spelt names | 0.009 | 0.002 | the same |
| Those two and the next two, on the groups' threads of one node | 0.053 (51, 49, 57 and 55 thousandths) | 0.045 (42, 43, 48, 47) | two runs with two nodes of each, swapped |

| ns an event in a replay | Before (two copies) | A batch's columns first, and the queues' lines fetched together | Also the home region's latencies copied in runs |
|---|--:|--:|--:|
| Reference, 12 M/s | 28.2, 28.8 | 27.7 | 27.6 |
| Reference, 3 M/s, as are the rest | 39.4, 40.0 | 36.9 | 38.1 |
| No list | 58.4, 56.0 | 55.6 | 54.3 |
| A stale list | 66.0, 64.6 | 61.4 | 61.2 |
| 1,000 regions | 51.3, 53.1 | 48.4 | 48.6 |
| A flood of 90% | 101, 107 | 99 | 95 |
| Flat | 107, 111 | 111 | 108 |

The last step is within the noise, and is kept for having no marks in its array. A batch that lies across a window's end now goes event by event.
0.5.0 was not run again. By [the earlier figures](pinned-and-blind.md), a replay with no list or a stale one is still dearer than it was there.

The shares could have been charged from a batch's counts alone. But those do not tell new names from known ones, which is just what sets a flood apart. That was not built.

## The client

[Encoding.java](event-cost/Encoding.java) encodes batches of 1,000 events against lists of 16,383 names in turn.

| ns an event, all of the encoding | 1 list | 16 | 128 | 128, batches of 100 |
|---|--:|--:|--:|--:|
| Before | 52 | 86 | 100 | 117 |
| The names' text fetched in a loop of its own | 53 | 78 | 83 | 100 |
| **Also each search settled by the hash's top, before any name is read** | 52 | **69** | **73** | **90** |
| The same, with the displaced searches listed without a branch | 54 | 69 | 74 | 93 |
| [Three words of each name in an array by rank](event-cost/NameIndexWithWords.java) | 48 | 65 | 69 | 81 |

The last takes 393 KB more for each list, and its sketch handles only names of 8 to 24 bytes. Names inside the slots, at 1 MB a list, gained no more than the second row.
One attempt at fetching showed nothing because the compiler had proved its sum unused.

## Floods

A table forgets a busy merchant's first event once a flood has filled it. Only a list prevents that, but a list had to spare 3% of all events, and a flood of 95% leaves about that much.
Shipping costs in proportion to the length, so **a list now needs 3 points at 4,096 names, and down to 0.19 if it is shorter,** plus a quarter of what the present one is worth, and never over 3.

The widest of the top 100 after the second round, in a flood of 95%, with three seeds ([Counting.java](counting/Counting.java), `width`, `-Dsample=170000 -Dleast=3`). The list is made as a trial would make it.

| Events a second | No list | With it |
|---|---|---|
| 100,000 | exact | exact |
| 200,000 | 3.1 to 4.6% | **2.8 to 3.2%** |
| 400,000 | 2.3 to 3.1% | 0, 0.7 and **2.2%** |
| 1,000,000 | 1.2 to 1.8% | 0 to 0.6% |

**So the goal of 1% is missed where the tables just overflow.** The 100th merchant then has about 64 events in all, a group's sample often has fewer than three of them, and one event is 1.6%. A larger table would only move that rate.
One real node with all 16 groups, on an overloaded machine, showed no difference: 2.7 to 3.3% in some windows at 100,000 a second from 300 sources, and 20 to 30% in others, probably those whose second round came too late.
Whether it had lists was not recorded.

## What failed

- **A gate that is as tight as the tables.** Two passes over an entry could let through every name that repeats in it, and swallow the others up to a count T. But a merchant that a group never saw then gets T from it in the second round.
  Without a list, as on 0.5.0, the tables' floor is only 5 or 6 at 12 M/s, and 1 at 3 M/s. A column's total must be exact, so each name would still be spelt out and hashed. With so low a T, arithmetic gave 6 ns an event. It was not built.
- **Listed counts raised at once, and latency cells without a branch** ([the patch](event-cost/direct-and-branchless.patch)): 35.3 and, with both, 36.4 ns against 32.6.
- **Fewer instructions for a spelt name** ([the patch](event-cost/fewer-instructions.patch), which has the kept step too): a short path for usual lengths gave 32.1 against 32.5, and hashes in a pass of their own 32.0.
- **Ranks that wait as ints, and three high parts from one word:** 32.1 and 32.3 against 32.3.
- **A wrong guess** was that the host makes loads wait for earlier stores, which would explain why branchless loops are slow. [It does not](event-cost/Bypass.java).

What is left is flat. Of counting, the tables take 25%, latencies without their decoding 22%, spelling out, placing and queueing names 16%, the two main decoders 18%, listed names 5%, and slow and failed events 5%.
No method has a tenth.

## The tests, and their planted bugs

| Bug | Caught by |
|---|---|
| The shares never see a batch | four cases of `AdmissionTest` |
| A slow event of another region counts twice | five of `CodedBatchesTest` |
| A search ends at its first slot | `CodedEventsTest` |
| A short list needs 3 points | `ListScenariosTest` |
