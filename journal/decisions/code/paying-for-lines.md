# Paying for new lines

Status: in force. The server's module is below its limit mostly because code moved to other modules. Little could be deleted without a change in behaviour.

## The problem

Form 6, lists, following standbys and the shedding of logs took the server to 84,844 lines. `ServerLayoutTest` allows 83,888, and [the aim](group-packages.md) was 80,888.
The lines were to be paid for by deleting mechanisms and writing logic once, with no change for users.

## What was done

| Change | Deleted | Moved |
|---|---|---|
| Logic that is now written once, and members that only tests called | 191 | |
| `BatchJson` and its three helpers, to `protocol.json` | | 890 |
| `HostList` and `LayoutChoice`, which only `magpie setup` runs, to `cli.setup` | | 341 |

A move deletes nothing, and these two have a price. The Java client's dependency `protocol` now holds a parser that only nodes use.
`TomlTable` and `ConfigReader` became public, and so did two of the parser's methods, only for its tests. The parser's tests stay in the server, since their fuzzer also checks the answer to each refusal.

These are now written once: the answer to a range's question, the walk that tallies late events, the read that may meet lost entries, a failure as a refusal,
a body of one piece, what a loop's connections share, the copy of a configuration, and the edit of a token.

## Where the search found nothing

About a third of the server was read: `api`, `node`, `history`, `security`, `config`, `contracts`, `engine.net`, the metadata's client, `result.publish`, and most of spans and retries.

| Guess | What was found |
|---|---|
| Today's changes left dead code | A search of the class files found 25 members that no main code calls. Tests or Jackson use nearly all of them |
| Much is repeated | Of 311 pairs of places with six lines alike, 301 are alike only in shape, such as constructors |
| The limiters do one job | `Quota` and `Backlog` already share `FairShare`. The others refuse, queue, evict or recall, each by a rule of its own that tests hold |
| `Turns`, `Handshakes` and `Ticker` can share their timer | By estimate, the shared class is as long as the three copies |
| Libraries can replace `JsonPruner`, `SourceFinder` and `GzipMembers` | Each exists because the library's way costs too much on hostile input |
| `EntryTally` repeats `EventSelection` | It uses it |
| `Backend` only passes calls on | It is the seam at which the port's tests replace the cluster |
| Following standbys make `ResultDeadline` and `Hedge` needless | Without the first, 11 of 26 scenarios of stalls fail. The second's scenario forbids a move |
| Some code serves only releases before 0.5.0 | What is left opens their folders, or stops their nodes before an upgrade |

Making records of classes that only hold their collaborators would save about 170 lines, by estimate. It was not done, since it removes no logic and exposes their fields.

## What would reach the aim

Only a change of promises: the end of 0.5.0 beside this release, a simpler rule for `cut_short`, or dropping BookKeeper's journal or `PlainBatchJson`.
[The earlier entry](group-packages.md) has the sizes of three of these.

## A second search

Labels needed about 1,500 more lines of room. A second reader followed all calls from the other modules through the class files, and read `api.routes`, `api.http`, `api.otlp`, `api.metrics`, `config`, `node`, `security`,
`contracts`, `group.spans`, `legacy`, the metadata's client, and storage's writers and fleet. That gave under 100 lines.

| Deleted | Replaced by |
|---|---|
| The defaults of `Fleet`, its second `recover`, an unused parameter and a factory | Nothing. They served the external BookKeeper |
| Four timers that limit a log's messages | Guava's `RateLimiter` |
| A second way to replace a file, and one to read a resource | `DurableFiles`, and Guava |
| Eight members that only tests called, and the login to an external ZooKeeper | Nothing |

`Fleet` itself stays, since four tests put faults in through it. `SharedAnswer` and `SharedQuestion` look alike, but only one needs a loop. ZooKeeper's own client could replace Curator, which would save jars and no lines.

## A third search

With views and snapshots, the server was [over its size](../../superseded/the-server-is-over-its-size.md). This search scanned the class files and the sources, and read the two archives, `history.views` and the routes of ranges.
It changed nothing in the voters, storage, the clock, closing or failover. It deleted 18 lines: the listeners of `Views`, which nobody added, and a constructor that one test called.

| Guess | What was found |
|---|---|
| Views left dead code | One method that nothing calls. The other members without a caller serve Jackson, ZooKeeper or 0.5.0 |
| Members that only tests call can go | There were twelve, of a few lines each. Most supply defaults to several tests, which by estimate would grow as much as the server shrinks. Deleting the short `Replays.open` was tried, and taken back for that reason |
| Some parameters are never read, or always get one constant | The first are in the default methods of interfaces. The second are in records and private constructors |
| Logic is repeated with other names or line breaks | Outside the packages that were left alone, 29 pairs of places share 36 tokens or more. The longest has 71, in six lines |
| The archive of views repeats that of summaries | They already share `SideLog`, `RangeLogWriter`, the blocks and periods, and the loans of memory. The walks differ on purpose: `ArchiveWalk` caches what it folds and names lost windows, while `ViewArchive` keeps nothing and leaves them out |
