# A group's code in eight packages

Status: in force. The server's folders follow an event's path, a group's retries, spans and senders are three packages side by side, and a test holds the directions.

It replaces the folder `pipeline` of [the earlier layout](layout.md). [The map](../../../docs/design/architecture.md#the-servers-folders) shows the result.

## The problem

An outside review of 0.5.0 found that a line of code did not know its room in `pipeline/shard`, which had 16,526 lines. Its folder `session` claimed to recognise retries.
That was 1,912 lines, while 3,447 handled spans and 1,651 tracked senders (early measurements). `Sessions` owned all three, and OpenTelemetry's schedule of attributes too.
Five classes that run a group referred to each other in circles, five class names were used twice, and `BatchLabel` held a word that events will soon need.

## The cuts

**`SavedBatches` holds the three parts.** They cannot be independent, since they share one budget of heap and one checkpoint, whose order of items is stored.
The review put them straight into `GroupState`. That class has over 600 lines, and would have gained a second job. So it holds one `SavedBatches`, and hands out `sessions()`, `spans()` and `senders()`.

**A session's progress lives in a subclass.** The checkpoint stores a sender's progress inside its session's item, and packs a flag of each into one number. No option was timed.

| Option | Why, or why not |
|---|---|
| A second map in `senders`, by session | One more entry on the heap for each live session. Either the charge for it changes, and with it which batch is refused, or the budget is no longer a bound |
| A field of type `Object` in `Session` | A cast at each use |
| `TrackedSession extends Session`, made by a `SessionTracker` (chosen) | The same fields, bytes and look-ups. It costs a type parameter on `Sessions` |

**`Quotas` is two classes.** `SpanQuotas` has the shares of exporters. The accounts stay in `retry`, since a token's sessions and spans count against one share. So `spans` and `senders` both use `retry`, and neither uses the other.

**The circles were shallow:** one constant (`TICK_MS`), two static helpers, and the requests that were nested in `Groups`. They are now `GroupRequests`.
The compiler inlines a constant, so the test of this rule reads the sources and not the class files.

## Where it departs from the review

| What | Why |
|---|---|
| `group.state` is an eighth package | `closing` reads `GroupState`, which holds `window`, `retry`, `spans` and `senders`. In any of those it would close a circle |
| `retention` is a folder of its own, and not in `history` | `group` and `result` stamp their entries with it, and `history` uses both |
| `SlowLimits` is in `group.window`, and not in `result.baseline` | It alone made `group` use `result` |
| `legacy` has only `Format8Events`, `PairedSpans`, `HeldSpans` and `Arbitrate` | Today's code calls them, so `legacy` must lie below it. `PairingMarks`, `Winners`, `Format10Roster` and `FullStopUpgrade` use the insides of the packages that call them. Its `package-info.java` lists those four |

The fields named `label` in two requests keep that name, since nodes of 0.5.0 send it.

## How we know that nothing else changed

The simulation hashes every step and log entry of a run. Seeds 0 to 49 gave the same 50 traces before and after the cuts, and again before the move, after it, and after the renames and assertions.
`FormatShapesTest` passes on unchanged records. The random seeds are no proof for spans, which have their own scenarios and unit tests.

A script made the move. It asked the compiler which members are used across the new borders, and made exactly those public. It went wrong three times: it took the folder `clients/java` for a source root,
it overlooked a helper in `cli` that shares a package with the server, and it left a test's resource in the old folder. The compiler caught the first two, and only a test the third.

## Invariants

The event's path now also asserts these, at a cost that does not grow with the number of events:

- An entry holds each batch once, and reaches its oldest open window.
- Each event of an entry counts in exactly one window.
- A window is released only after its seal, and takes no events once its part is made.
- A part has every event that was recorded for it.

The first two are checked only where an owner writes. A check that refused a stored entry would stop every later owner of that log.

## What it cost

About 300 classes and members became public, 15 of them only for tests, since Java has nothing between one package and all.
The server grew from 82,461 lines to 83,015, through 150 imports, the new classes of the cuts and `package-info.java` files. That is 873 fewer than in 0.5.0, and the aim was 3,000.
A search for methods and classes without a caller found nothing to delete. What is left to delete changes behaviour or must wait:

| Mechanism | Lines | What holds it |
|---|---|---|
| `legacy` and its four outliers | 1,049 | 0.5.0 runs beside this release, and old folders must open |
| `PlainBatchJson` | 363 | JSON would take 22% more processor time (early measurement) |
| `FailStopJournal` | 227 | BookKeeper's journal stays a setting |
| `MachineHandicaps` | 167 | Its replacement would move logs differently |

`ServerLayoutTest` fails if the server grows beyond the 83,888 lines of 0.5.0.
