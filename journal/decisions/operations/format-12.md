# Format 12, and what went with 0.5.0

Status: in force. 0.6.0 runs beside 0.7. Folders of formats 8 to 10 open with one stop of all nodes.

## The problem

Several fixes store or send what 0.6.0 cannot read: views with their own fates, doubts by source, and the sources that nest spans. So 0.7 needs a format.
But 33 lines compared with `FORMAT` or `PREVIOUS_FORMAT`. Raising those would have replayed the logs of 0.6.0 by the rules of 0.5.0.

## What was done, in order

1. Each gate got a fixed name in `Version`, such as `LABELS_SINCE`.
2. The format was raised. A log entry's version now names its format, since an owner's state would else have been in 12 and its replay in 11.
3. Whatever served only a running 0.5.0 went: the gates on the cluster's format, the writers of format 10's events and roster, the answer to its question about weights, the logging of marks and winners for its pairing, and its rule for `copies = 3`.
4. An owner that finds a log in format 10 goes on in format 11 at once. Every entry states its format, so a replay changes rules at the same place. Before, that waited for a seal, and needed the old writer.

## What stays

- Every reader. `PairingMarks`, `PairedSpans`, `HeldSpans` and `Winners` stay too, since an exporter retries across the stop what 0.5.0 has saved. The full run builds 0.5.0 for that test.
- `Guidance` keeps two unused fields, since 0.6.0 fails on a record without them.
- `StorageRollCall` still asks in the way that 0.5.0 understood. It is the voters' protocol, and works as it is.

## Tests that went with their mechanism

| Test | Its scenario now |
|---|---|
| Labels, form 6, `copies = 3` and a late node's limit before finalizing, in `JsonLabelsTest`, `SpanLabelsTest`, `BinaryTest`, `CopiesTest` and `LateOwnerScenariosTest` | No cluster of this release is in that state. |
| The same in `RollingUpgradeIT` | Labels and lists are kept at every step beside 0.6.0. |
| The mixed steps of `SpanUpgradeIT`, and spans that a node of 0.5.0 has read | The retries after one stop stay. |
| Checkpoints that this code wrote in format 10 | The same tests load the bytes that 0.6.0 wrote for them. |
| The simulation in format 10 | It runs in format 11 and rises to 12. Its judges no longer excuse windows of format 10. |

`UpgradeIT` has new folders that 0.6.0 wrote, with lists, two views and an objective.
