# Finding spans without a source by their trace

Status: partly overturned. A busy group keeps one key for each, which leads from its trace to the log. Later: [The marks for pairing are gone](each-span-alone.md).

## The problem

0.3.0 promised 27,000 spans a second on default heaps. Spans without a source stayed on the heap when the others went to [the span index](span-index.md), and had gained two costs:
2 to 13 [nesting marks](../../bugs/0.4/spans/nested-spans-apart.md) each, and [a filter](../../bugs/0.4/time/slow-clock-without-a-source.md) that took a fifth of their room. By arithmetic that left 7,000 to 15,000 a second.

## The design

1. A span's retry and the spans nested with it are all of its trace. So one key of 19 bytes, from a trace to an entry of the log, stands for the fingerprint and all marks (`TraceIndex`).
2. A span of a new trace reads nothing. Any other scans its trace's entries, as a span with a source scans its runs. No time is involved, so neither is any clock.
3. A group does this only once its room for spans is half full, since the heap needs no reads. The owner logs the choice with the span, so a replay makes the same one.
4. A trace gets four entries at most, and a request under a connection's span none. Further spans go to the heap, or a long trace would read ever more.
5. The filter shrinks as the tables grow past it. It then reached less far back than they do, and proved nothing.
6. Traces go to 176 of the 256 shared sources, 11 in each group (`TraceSources`).

## Measured

The real tables of one group, with the budget of a 2 GB heap, for eight minutes of their time. That is `SpansWithoutASourceTest` at full size.

| Internal spans in a request | Never refused, with and without `flags` | Refused | Sixteen groups |
|--:|--:|--:|--:|
| 0 | 1,750/s | 1,800/s | 28,000/s |
| 10 | 1,800/s | 1,850/s | 28,800/s |

They were charged 13.3 MB at most, of a budget of 21.5. The objects and the checkpoint really took 97% of the charge.

Three real nodes with a quarter of that heap took 2,660,352 spans without `flags` in 190 s, on a busy machine. That is a quarter of what 28,000 a second leave in the tables.
None got 429, a node was killed, one export in a hundred was followed by half of an earlier one, and the results counted exactly those spans. It was `span-index/run.py` with `-Dno-source=true`. No real cluster has run the final code for over six minutes.

| Change | By itself, by arithmetic |
|---|---|
| A key for each trace | From 1,130 to 2,980 bytes times seals for each span, to 720 |
| The filter gives way | A quarter more |
| Even shares for the groups | 56% more |

## What went wrong on the way

- The first real run, on 2 GB, was refused at 7.2 million spans where 11 million should have fitted. The hash of the 256 names gives the groups 11 to 25 each.
  All earlier figures were one group's times sixteen, so 0.3.0 itself can have held only 17,400 spans without a source a second.
- The range of a trace's keys was first given as unsigned bytes, where the table sorts signed ones.

## Weighed, not built

| Option | Why not |
|---|---|
| A larger budget | Ten internal spans would need four times as much, which is a group's whole allowance among three nodes. |
| Fewer marks | Each of them decides some case of nesting. |
| Shorter keys | Even a fingerprint of 8 bytes leaves room for only one mark. |

[A patch](span-index/compact-trace-keys.patch) moves the traces' keys into the pages of the marks' index, at 5 bytes in place of 19. By arithmetic that holds about 90,000 spans a second.
It was never compiled or run, does nothing for long traces, and must be adapted to `EntryIndex.find`, which now takes many keys.

## What it costs

- A span of a known trace, and one in 100,000 others, waits for a read unless its entries are cached. Traffic in which most traces go on for over ten seconds was not measured.
- The log is kept for six minutes. If an entry is lost or trimmed on full disks, the spans that need it are rejected as too old, with those of their batch that are no newer.
- What stays on the heap keeps its cost. By arithmetic a cluster takes 16,000 spans a second if all are in long traces, and 7,000 if all lie under connections' spans. With ten internal spans each, that is 7,000 and 4,500.
