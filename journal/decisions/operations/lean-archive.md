# A lean archive

Status: in force. No RocksDB, but all that its pages link to.

## The problem

The archive had 141 MB, of which RocksDB took 72. Nodes use BookKeeper's journal, and `migrate` its client, but nothing uses its stores. And 48 links in the archive's pages led to files that it did not have.

## Which libraries

Two lists were made: the classes that running storage nodes load, and those that can be reached from Magpie's classes by any name in a constant pool. The first misses rare paths, such as `migrate`. The second overstates.

| Dropped | MB | Reachable? |
|---|---|---|
| RocksDB, and BookKeeper's `native-io` | 72.5 | only through `DbLedgerStorage`, which no node makes |
| BoringSSL for macOS and Windows, from the archive only | 3.6 | not on Linux |
| RxJava | 2.6 | no |
| HttpClient, Disruptor, Commons CLI, BookKeeper's HTTP server | 1.3 | no |

That leaves 65 MB. JCommander, JCTools, Commons Collections and io_uring are not loaded by a node, but BookKeeper's journal or client can reach them. They stay, since 2 MB are not worth a missing class during a migration.
The largest that remain are Kafka's client (11 MB, for the bridge), Bouncy Castle (9.5, for certificates) and zstd (6.6).

The libraries get the scope `test`, and are not excluded, because tests run stock bookies. Local clusters in tests therefore still have them. `ReleaseIT` runs nodes from the archive, and `MigrateIT` migrates with the release's jars.

## Links

The archive now has the journal, the audit and the models, which the pages link to. Links to source files became plain names, and the formats that only the sources described have a page.
`ArchiveIT` follows every link, with its heading. Its first run found two links to a page that was not written yet.
