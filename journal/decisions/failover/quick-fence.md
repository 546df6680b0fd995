# A fence waits mostly for the voters

Status: in force. It was measured with a benchmark on one host, and not yet on a cluster.

## The problem

On ten VMs, to fence and reopen a log took 80 to 270 ms in a planned move, and 250 to 900 ms when its owner had fallen silent. That was the largest [step of a takeover](quick-takeover.md).
[A reading of the code](../ingest/asking-in-time.md#the-fence) blamed the bytes first: about 3 MB for each log. Nobody had timed the steps.

## Where the time went

Temporary tracing noted each request to the voters and the bookies. Five nodes had two cores each and 1 M events/s, and an owner was stopped at a window's end.
The host was badly overloaded, and the load fell behind, so only the proportions count. Entries had 20 to 200 kB, less than on the VMs. The twelve fences after the two faults took 123 to 304 ms. This is the longest:

| Step | Waits for | ms |
|---|---|--:|
| Has another process this node's id? | a vote, then a read | 93 |
| The latest manifest | a vote, then a read | 39 |
| The objections | a read | 11 |
| Each member's last entry, and its mark | the bookies, then a read | 17 |
| The last four entries | the bookies | 18 |
| The write-back | the bookies' syncs | 32 |
| The members' recorded progress | a read | 12 |
| The manifest again | a read | 9 |
| The new manifest | a vote | 21 |
| Has another process this node's id? | a vote, then a read | 52 |

- Eleven requests to the voters came in a row, and took about four fifths of the time. Nothing waited for the silent member.
- **A read often costs as much as a vote.** ZooKeeper holds it behind the same session's votes, and the node's other logs are voting just then.
- **The new ledger's id comes beside all that, and can be last.** Every log that had a copy on the dead node rolls over at the same moment, and all take ids from one counter. On another heir two tries were lost, and the takeovers' first ids came after 156 ms.
  A request that just missed a node's batch waited for all of its tries. On one VM the first log was fenced after 517 ms, and the other three after 800 to 900. That fits, but was not traced.

## The changes, each by itself

The benchmark ran five real bookies and one real voter in one process, with four copies and entries of 300 kB. Each request to the voter was held for 10 ms, and all shared one session. No member was silent.
It took over one log, or eight logs on four heirs while five other nodes each took an id for a roll-over. Each row is one run of 15 such takeovers after a warm-up, on a busy host: medians and ranges, in ms.

| Change | One log | Mean of eight | Last of eight |
|---|--:|--:|--:|
| None | 164 (157 to 195) | 287 (266 to 324) | 379 (345 to 449) |
| A latest read sets out with its vote | 128 (119 to 169) | 258 (236 to 331) | 377 (324 to 463) |
| The first check for another process uses a watched value | 148 (127 to 346) | 282 (244 to 336) | 391 (325 to 498) |
| The objections are watched | 150 (129 to 198) | 273 (239 to 348) | 374 (332 to 422) |
| The manifest is not read again | 133 (129 to 165) | 228 (192 to 261) | 312 (247 to 350) |
| Late requests for ids share a write that has not set out | 166 (153 to 201) | 244 (217 to 267) | 300 (237 to 314) |
| A takeover reads the counter right behind its write | 166 (146 to 181) | 247 (225 to 301) | 307 (276 to 362) |
| A member's last entry is fetched once | 163 (151 to 180) | 286 (244 to 340) | 394 (324 to 527) |
| **All** | **89 (83 to 105)** | **151 (129 to 190)** | **182 (153 to 230)** |

Five requests to the voters are left in a row. Fetching the last entry once gains nothing on loopback. It stays because it saves one of the three entries that each member sent, which should count on a real network.
The manifest's row gains more than its one request explains, so part of it is noise.

## Why they are safe

No message, stored form or quorum has changed.

- **The read behind its vote.** A session's requests are carried out in their order. Both go to one handle, and the read counts only if the vote was won.
- **The first check** only spares a successor needless takeovers. The one after the fence is the proof, and still takes a vote.
- **The objections** must be no older than the manifest. ZooKeeper tells of a change before any answer that reflects it. They are mostly absent, so the cache now holds absences too, for all who use it.
- **The manifest's** compare-and-set fails if it has changed, and it is then read again. Metadata that goes back and reaches the same version again would pass, as it always would between a read and its write. That span is now the whole recovery.
- **Ids** are ordered by the write, which sets out after every request that it serves. A stale read only loses the next try. After six lost tries a takeover backs off as before.
- **The last entry** was sent after the fence, so it is as good as a slow answer to a later question.

## What was left

| Idea | Why not |
|---|---|
| No vote in the check after the fence | The manifest's write is a vote on the same session, so a watched value would probably do. But this check guards against two writers in one epoch, and deserves its own review. |
| Take the id while the standby waits out the silence | The members must be chosen before the id, and the silent one is not known yet. |
| Ids without a shared counter | It would remove the contest, which still grows with the number of heirs. But the counter also orders the bookies' runs, and 0.5.0 uses it. |
| Read the recorded progress earlier | A member that restarts records its loss before it answers, so the read must follow the answers. |
| No write-back to members that have the entry | To have it is not to have synced it. Asking for only a sync needs a new request, and so do answers with checksums. |
| Ask for more than four entries at once | No trace that was read had more than two unconfirmed entries. Slow receipts may leave more. |

The roll-overs now yield to takeovers at the counter. What that costs them was not measured, nor was a cluster of hundreds.
