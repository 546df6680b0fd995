# A batch that cannot hold its labels is refused

Status: in force. A good label or amount is never left out. A JSON batch that labels take over 2 MiB gets 413, and an export is cut into batches that fit.

## The problem

0.6.0 saved such a batch bare, so that a label could never cost an event. [A backlog of the Kafka bridge](../../bugs/0.7/clients/bridge-backlog-drops-amounts.md) then halved a sum of money that passed as exact.

## Options

None was timed. The choice was by what each can promise.

| Option | For | Against |
|---|---|---|
| End the bridge's plans by bytes | Small. | Mends one sender. A record's bytes also say little of its labels, so large records would get tiny plans. |
| Keep the amounts, drop the labels, and flag the events | No event is refused. | An event with unknown labels may belong to any row of any view, and to any objective. Each such answer would be wide for good, and the labels would still be lost. The flag would need a place in every view. |
| Drop only the largest label | Most questions stay exact. | The same doubt, for one key. |
| Refuse with 413 (chosen) | Nothing is lost and nothing is doubtful. Form 6 has always counted labels towards its 2 MiB. Senders must already split after a 413, which a small node gives sooner. It deletes code. | A sender that ignores 413 loses the batch, though with an error. |

This departs from the rule that labels cannot refuse an event. It still holds for a bad label, and for any one event, which always fits.

## Details

- The refusal speaks for one try, like any 413 for JSON. A withdrawal reads the body without its labels, so it always works for such a batch.
- An exporter of spans drops what gets 413. So a node cuts an export's batches by their labels. Spans without ids keep the fingerprints of their run of 5,000, since labels may differ among the nodes.
- An export's distinct combinations of labels may take as much as a body may, 16 MiB on the default heap. Beyond that it gets 413. A Collector's 8,192 spans with the largest labels take 10.6 MB. 0.6.0 charged each span for its labels even if all shared them.
