# The server's folders

Status: in force. Contracts apart from what fulfils them, one job to a folder, and a test for both.

Many hands wrote the server quickly. Before 0.2 I read all of it, following one event from the socket and one window
through a takeover. [The map](../../../docs/design/architecture.md#the-servers-folders) shows the result.

## What I found

- `log` (31 files) and `cluster` each held a small contract and all of the BookKeeper or ZooKeeper code behind it. Nothing
  showed which part the simulation replaces.
- A test forbade cycles between packages, but counted subpackages apart. As folders, `cluster`, `config`, `security`,
  `placement` and `log` went in circles.
- `api` (30 files) mixed sockets with routes, and `placement` mixed the plan with carrying it out.
- Names met again with other meanings: `Entry`, `Results`, `Context`, `Identity`, `Feed`, `Folder`, and witnesses.
- Little was dead or written twice. I had expected much more.
- One bug: [an expired result got 404](../../bugs/before-0.3.md#an-expired-result-was-said-never-to-have-existed).

## What I changed

- **Contracts stand apart from what fulfils them:** `log` from `storage`, `cluster` from `metadata`, `runtime` from `net`.
  Subpackages such as `log.store` would have moved less, but would have kept the circles.
- **One job to a folder.** The largest now has 15 classes. Each says where to begin.
- **Split:** `Routes` (`Router`), `Store` (`StoreSession`), `Standby` (`Pings`, `Patience`), `ResultFeed` (`ResultEntry`)
  and `NodeBackend` (`GiveUp`).
- **Merged:** every request's `replyType()`, the joining of futures, the making of threads, absent documents, and two
  copies of a refusal's wire form.
- **Guava,** which BookKeeper already brought, replaces a cache and three wrappers of SHA-256. `curator-recipes` was unused.
- **Deleted:** the readers of 0.1's data, which is now [refused](../operations/upgrading.md), and their three tests.

`ServerLayoutTest` keeps it so. `FormatShapesTest` lists the requests between nodes and the stored records, with their fields. They go by
those names, so a rename after a release would silently change the format.

## How I know that nothing else changed

The simulation hashes every step and log entry of a run (`scripts/simulate SEED` prints the trace). Seeds 70,000 to 70,999 gave
the same traces before and after the changes to `ingest`, `shard`, `fold`, `publish` and `placement`. The other
folders have only their own tests, so in storage and metadata I kept nearly to moves and renames.

## What it cost

I aimed at fewer lines, and missed. Code fell by 98 lines, but imports rose by 223 and comments by 200, mostly in
`package-info` files. Many members of `storage` and `api` had to become public, as Java has nothing between one package and all.

## What I left

| What | Why |
|---|---|
| The three rollup questions each spell out seven fields | They are the flat JSON of three public records. Sharing them changes those records, to save a dozen lines |
| `LedgerIds` and `StoredRegions` both let one write serve all who wait | They differ in bounds and retries, and a slip in the first loses data |
| `Repair` (424 lines) deletes, fetches, adopts and scrubs | The four share one round's budget, and one record of what is intact |
| The client's `Outbox` and `ingest.Piece` both copy an event | The outbox counts bytes around the copy, so a shared method would have one user |
| `Fleet`, `Tenure`, `Standby`, `Courier` | Their folders now explain them |
| `Documents.list` and `Voter.leads` | Only tests call them, but those tests need them to see what happened |
