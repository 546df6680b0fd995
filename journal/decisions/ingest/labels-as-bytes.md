# A tuple of labels is held as its bytes

Status: in force since 0.7.

## The problem

A parsed batch held each of its own tuples as strings, at up to 26 times their bytes. [Three batches ended a small node](../../bugs/0.7/ingest/labels-end-small-nodes.md).

## Options

| Option | Outcome |
|---|---|
| Charge 26 times the bytes before parsing | A small node could take no large labelled batch, and could not replay a log that a larger one wrote. |
| Check tuples in place, and make strings on demand | Enough for the port. But an owner that encodes a batch anew, and a replay, hold all its tuples at once. |
| The same, and `Labels` holds a copy of its encoding | Chosen. A tuple takes 56 bytes beside its own, and is compared, hashed and written without strings. |
| `Labels` points into the batch | One tuple in a list's sample or an export's table would keep a whole entry alive. |

The cache of tuples that replays shared, of up to 40 MB in no share, is gone with the strings.

One thing got worse. Tuples no longer share the strings of a batch's common labels, so joining them to 50,000 different ones would take 60 MB. The JSON parser stops once the distinct tuples exceed a batch.

## Cost

[`TupleCost`](labels-as-bytes/TupleCost.java) gives the least CPU time of 25 rounds, in ns for each event. These are two runs on a very busy machine, with three labels for each event.

| Step | 500 events, 100 tuples: 0.6.0 | Now | 50,000 of each: 0.6.0 | Now |
|---|--:|--:|--:|--:|
| Parse | 68–71 | 33–59 | 157–170 | 56–61 |
| Parse, and read a value of each tuple | 39–45 | 61–93 | 192–223 | 136–144 |
| Encode | 74–82 | 80–116 | 222–252 | 160–164 |
| Make the labels of a map | 156–171 | 206–221 | 150–179 | 204–217 |
| Read JSON | 400–425 | 376–397 | 1,458–1,506 | 1,230–1,264 |
| Heap of the parsed batch | 45 KB | 6 KB | 21.1 MB | 1.7 MB |

The small batch's figures are noisy: its parse alone should not take longer than parsing and reading. Making labels of a map costs about 50 ns more, which the Java client pays once for each map that it has not cached.
