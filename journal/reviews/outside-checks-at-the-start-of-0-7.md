# Three outside checks of 0.6.0, and one of the first fixes

Status: done. They found 14 bugs, and all are fixed. None lost or doubled an event that had a receipt. The leads below are still open.

Three testers who had not written the code each had about an hour, on four or five cores of a crowded machine. They tested 0.6.0 with only its format gates renamed.
A fourth then tried to break the fixes and the upgrade. Each figure is one run.

## The finds

| Part | Found |
|---|---|
| The core | Short windows without a mark: [after a takeover](../bugs/0.7/windows/takeover-forgets-broken-watermarks.md), [with a fast sender](../bugs/0.7/windows/fast-sender-drops-unmarked.md), and [in a crowded group](../bugs/0.7/windows/crowded-group-drops-marks.md) |
| Clients and connectors | The bridge [beside a paused node](../bugs/0.7/clients/bridge-hangs-on-paused-node.md), [on a slow link](../bugs/0.7/clients/bridge-collapses-on-slow-link.md), [without its dead-letter topic](../bugs/0.7/clients/bridge-stops-for-dead-letters.md) and [with many partitions](../bugs/0.7/clients/bridge-exits-on-many-partitions.md); [the servlet filter](../bugs/0.7/clients/filter-counts-broken-responses.md) |
| The operator's tools | [Replaced nodes](../bugs/0.7/clients/replaced-nodes-strand-clients.md), [`setup` without its secrets](../bugs/0.7/operations/setup-replaces-secrets.md), and a restore that fills the disks |
| The fixes | The first fixes of the slow link, the dead-letter topic and [nested spans](../decisions/spans/sources-that-nest.md) each failed at a limit. Those entries tell how |

## What held

- 66 faults with three zones, TLS, wrong clocks, full and old disks, and all three engines. Random steps of an operator under load. 500,000 events a second over 3,000 regions, through a crash of all.
- Three bridges and three brokers through 28 faults: 492,585 records, each once. 1.8 million spans over gRPC through a crash of all.
- 29 hours of history on sped-up clocks, through backups and restores. Rotating tokens and the authority under load.
- The rolling upgrade from 0.6.0, going back, and finalizing. One stop from 0.5.0, and from a 0.6.0 that was never finalized. Those ran at 500 events a second, without binary clients.

The check of the core reached about 17 of the 86 promises that the last check had not. It did not try resumed machines, `small` nodes or failing writes. Nobody had a real Collector.

## The tests that were replaced

The fourth tester read those of [format 12](../decisions/operations/format-12.md), of labels and of nested spans. Each went with its mechanism, or is as strict. It named these gaps:

- `RequestTreesTest` assumes one memory for all groups. `DoubtfulSpansIT` now covers several.
- One new assertion of `SenderProgressTest` could pass without its large sender. It is mended.
- No test sends spans beside a running 0.6.0, and none has folders of a 0.6.0 that was never finalized.
- No simulation takes over a log of format 10 amid faults.

After that reading, `TracesTest` came to expect spans in their export's order, as `ExportTest` does, and `FullStopUpgradeTest` format 11.

## Small finds that are left

- `replace-voter` passes a seat to a node whose disk is full. It fails after 30 s, with two of three voters left. Passing the seat on again works.
- A voter that is restored with 0.5.0 holds a finalized cluster up after a crash of all, and `status` does not name its release as the reason.
- `load --csv` drops a small source's burst if the file exceeds a quarter of its heap. It says so, and exits with 1.
- A bridge that stalls for other reasons sends no watermarks, so its windows are unmarked. Those of a fault are all marked.
- With one full disk of three, one result took 7.4 s on crowded cores. Nine repeats did not show it.
- After full disks and a power cut with `spread = 1`, on overloaded cores, recovery took 78 s.

## Leads, by reading

- `Interruptions.withoutRoom` and `SenderRoster.noteRepeat` live only in the owner's memory. A takeover before the seal forgets that the disks were full, and a planned move forgets a repeated batch.
- `Shortfalls.below` judges all windows of one seal beyond the 39th like the last. With a grace of over 39 windows, a gap could go unmarked.
- The room for live sessions' progress is not shared among tokens. One token can now make others' windows marked, where it made them unmarked.
- A session without progress is doubted only for a batch with events, so a held-up bridge's notice does nothing in a full group.
- A JSON batch with oversized labels that 0.6.0 saved bare, and whose answer was lost, gets 413 from a new node. Like any 413 for JSON it speaks for one try, so a sender that splits without a withdrawal counts it twice.
- `402.0` is two values while nodes of both releases take events.
- Each part of `load --csv --part` takes its shift from its own clock, so parts can be moved by different amounts.
- A bridge reads inherited plans whole, outside its budget. A compacted dead-letter topic refuses a record without a key.
- The archive has no column for a doubtful span's flag.
