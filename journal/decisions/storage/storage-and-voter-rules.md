# The finer rules of storage and of the voters

Status: in force. All of them as of 0.4.0, with their reasons.

The design notes on [storage](../../../docs/design/storage.md) and [the metadata](../../../docs/design/metadata.md) give the main arguments. This entry keeps the rarer rules and their reasons in one place, as of version 0.4.0. Most of them came from [a bug](../../bugs/list-at-0.5.md).

## Writing

Members are healthy nodes on different machines, in as many zones as possible. The writer's own node and its first standby are preferred, and then its [partners on the ring](../../../docs/design/failover.md#partners).
Each member is fed at its own pace. One that falls 8 MB behind fetches the rest later, so it costs no time and little memory.
Busy logs send at the same multiples of 10 ms, so that a disk syncs once for all of them. Seals, results and backlogs do not wait.

A writer *rolls over* to a new segment at 256 MB, at an age that follows from the retention, when a member has restarted, and when one is down, slow or full and a better choice exists.
A member is slow only beside a faster one ([slow disks](slow-disks.md) has the limits).

Appends never wait for ZooKeeper. Until the writer knows whether the new segment is recorded, it writes to both ledgers and acknowledges what is durable in both, so either manifest leads to the entry.
A member that lost its disk then would not know what to repair, so a starting node first bars older, unrecorded ledgers from the manifests.

## A bookie does not trust its disk

A disk that was restored from a snapshot looks healthy, but has forgotten entries and fences. So at every start a bookie takes a number from the ledger counter, which names its *run*:

| | Ledger made during this run | Older ledger |
|---|---|---|
| An append | taken until the ledger is fenced | refused |
| An entry that it never took | "never had it" | "may have lost it" |
| One that it [knows to be damaged](../../../docs/design/storage.md#damage) | "damaged" | "damaged" |

Fences live in memory alone, since a restart refuses more than any fence.

Every request names its cluster, its node and that node's latest known run. So a reused address cannot make one copy count as two.
A replaced process that is still alive refuses any sender that knows of its successor. What it takes from others is lost as on a wiped disk, and the successor fetches it.

## Entries that are given up

`magpie give-up NODE` makes a node's silence or damage count as an answer. Nothing is lost unless another member has a bad disk too. Once the node returns, logs wait for it again if it falls silent, so a node that runs but cannot be reached must be stopped first.

An entry that may have been acknowledged keeps its index. Repair stores a *tombstone* in its place once no member has it and a quorum is given up. An entry that returns replaces its tombstone.
If nobody can tell how many entries are gone, the manifest records a *gap*, which nothing can fill. In the results log it covers every window that has ended or was reserved, up to 65 s ahead.

| A tombstone or gap in | What follows |
|---|---|
| A group's log | Unpublished windows that it may touch list the group's shards as missing, and their replay gets 410. With `partial_after = "never"`, results wait. An unknown batch from that time gets 409. |
| The results log | That window answers 410, and is not published again. |
| The summaries or blocks | Rollups name the window as lacking, or fold the block again. |

## Storage does not trust the metadata

If the metadata goes back in time [despite the voters](../../../docs/design/metadata.md), a takeover would write over acknowledged entries, and repair would delete their ledgers.
So each storage node adds a *mark* to its own history in the metadata about once a second, and then copies that history and the manifests to its disk.
It compares the two histories before it listens, at each mark, and before it deletes.

| What it finds | What that means | What the node does |
|---|---|---|
| The metadata has the disk's last mark | All is well, or the disk is bad. | It runs. |
| The disk has later marks | The metadata has gone back. | It *objects*, and neither serves nor deletes. |
| Each has marks that the other lacks | One comes from a copy of the cluster. | It objects. |
| Its own run has marks that it does not remember | Its machine was resumed. | It stops its writers, and begins a new run. |

A takeover believes a member only if that reports the mark which the metadata has. While two machines object, no log is taken over, since one bad disk cannot explain that.
Each start also lets the ledger counter jump at random, so a cluster and its copy almost never share an id.

## Segments that the metadata has lost

A short step back can undo a new segment and no mark. So the writer sends the manifest's *tail*, its last 16 segments, to the old and the new members, and acknowledges nothing more until a quorum of each has synced it.
A log that loses two members at once therefore waits even if its writer lives. A log's first tail goes to all storage machines but one.

A takeover asks for the tails. If two nodes show a segment that the manifest lacks, it lists that again. One node alone may have a copy's disk, so the log then waits for an operator.
A node deletes nothing of a log whose manifest is behind its tail, and keeps a segment that the log went on without in `lost-segments/`.

## Writers that have gone back

Four members outvote a resumed writer. Three cannot, and these checks only make a loss less likely:

- A bookie fences a ledger when it is sent other bytes under an id that it has taken. Of three members, the one on the writer's machine has forgotten too, and so gets each entry second.
- A member that missed those entries cannot compare them. So one that was out of touch for 30 s takes appends only for newer ledgers.
- A writer announces each roll-over to the old members, which then refuse appends that count too few.
- A writer gives up if a member has more entries than it remembers sending. It checks before a roll-over, and before it confirms the latest result.

## On disk

A node's copies are in `data_dir/storage/cluster-ID/store`. All logs share one *journal*, and an entry is acknowledged once that has synced it.

| File | Holds |
|---|---|
| `shared/N.data` | What the journal wrote, in files of up to 32 MB. Each write is padded to 4 KB, so a later one cannot tear it. |
| `journal/TAG/N.needed` | Nothing. It names a shared file that the next start must replay. |
| `ledgers/ID.entries` | For each entry a *pointer* of 16 bytes into a shared file, or else the entry itself. |
| `ledgers/ID.index` | For each entry id a *slot*, which is its offset and size in `ID.entries`. |

Events thus reach the disk once, past the page cache. Entries under 4 KB, results and summaries are copied to their ledgers, so that a shared file holds only what expires together.
Every three seconds a *checkpoint* syncs the ledgers' entries, then their indexes, and only then lets the journal's full files go.

A shared file is deleted when no pointer leads to it, so space can come back up to a quarter of the retention after a trim. If a third of the shared space is unused, as when one log is not trimmed,
the rest of each half-empty file is appended again and copied to its ledgers. [The journal](write-once.md) compares the other values of `storage.engine`.

**Any failed write or sync stops the store.** It never tries the call again, because after a failed sync Linux marks the pages clean, and the next sync succeeds without writing them.
The node opens the store anew until that works. Every start cuts the ledgers back to their indexes and replays the journal, so a start that fails at any point has lost nothing.

## Damage

A power cut hits all machines at once, so its traces must never pass for damage. A bookie says "damaged" only in these cases:

| What it sees | Why a crash cannot explain it |
|---|---|
| It took the entry in this run, and cannot read it | It remembers. |
| A slot leads to wrong bytes, or the entries go on beyond the last slot | A slot is written after its entry is synced, and the start cuts off the rest. |
| A journal record is all there, but fails its checksum | A torn write leaves whole sectors of zeros. |
| A journal record is missing, and a later one says that it was synced | A crash tears only what was not synced. |

A replay finds records by a random tag and trusts no length, so one damaged record hides no other. If a lost entry cannot be named, the folder `damaged/` makes the bookie say "damaged" of all that it lacks, until its repair ends.
A file that cannot be read at five starts counts as damaged.

## Reading and repair

A read asks the local bookie first, and another member if that fails or is silent for 100 ms. A ledger may hold unacknowledged entries beyond its segment's end, so a reader's manifest must be newer than the entries that it wants.
From four members it takes an entry only with proof: later checksums lead to the digest or to an entry that calls it durable, or two members with a vote agree.

Each node compares its disk with the manifests once a second:

- After a start it checks every entry of its closed segments, and fetches what is missing, damaged or outvoted, at up to 64 MB/s.
- It *scrubs* every copy within two hours, or longer if it stores over 240 GB.
- It takes the place of a member that was away for `replace_after`, is given up, no longer stores, or shares another's machine. It copies first, and changes the manifest second.
- It counts a segment as *short* until it has all its copies.

## Joining

The first node writes the charter. A node is refused if its fixed settings or its format differ, if its data folder belongs to another node or cluster, or if it was removed and still has data.
A running node checks the charter before it uses a new session, so it never writes to a store that has been replaced.

A node is also refused while another with its id answers. One that does not answer is replaced at once, so that a restart waits for no session.
Should the old process wake up, it stops, unless its successor was stopped cleanly within a minute.

## Histories that conflict

That argument takes a bad disk for an earlier state of the true history. A disk from another cluster, or from a restore drill, is no such state, and may seem far ahead.
So each voter records its **history**: the cluster's first epoch and its last 255, each with a random mark, the last write that it has seen committed, and the number of seats.
If one history has gone on without something that another knows to be committed, they conflict, and the two voters ignore each other.
The one that is left alone keeps its files and waits, since no voter can know which side is right. The others go on if they are a proven quorum.

A drill that ran while the cluster stood still conflicts with nothing. So voters also note in which epochs they have seen each other, and who admitted them after a start.
A drill's disk has seen a whole quorum do things of which that quorum knows nothing. That would take two bad disks, so all wait. [Two rare real histories](../../bugs/open/old-disk-looks-like-drill.md) look the same.

## A machine may be resumed from a snapshot

A machine that is put back with its memory still believes that it is proven. So the voters watch each other: each asks another four times a second, and every answer has a serial number.

5. **A voter's proof ends** when it finds that a process repeats a number, when it has been out of touch with a quorum for five seconds, or when its clock steps forward by a second.
   It is proven again once it has caught up, or has served on in its term for two seconds.
6. **A proof does not count for a leader** that lacks a write which the voter has heard to be committed.
7. **A bare quorum of five waits half a second for a fourth voter**, and gives way if that one has writes which its leader lacks. So a machine that has gone back is outvoted whenever four take part.

Silence ends no proof if the other live voters are no quorum, since they can do nothing behind that voter's back. With one of three long down, the other two therefore survive any pause or cut.
One that begins within about five seconds of that loss, or before it, [makes them wait](../../bugs/open/pause-beside-lost-voter.md).

A resumed machine also keeps its connections, on which TCP takes its new bytes for those that it has forgotten. So each frame carries a nonce and checksums of the stream in both directions, and a connection closes at the first that does not fit.
ZooKeeper's own tools still work on the metadata port, without that check.

## Changing the voters

Voters sit in numbered *seats*, which never change while the cluster runs. ZooKeeper's own reconfiguration is not used, since it would change what a quorum is.
`magpie replace-voter` gives a seat to another node, which starts with an empty database. That is a replaced process with a bad disk, so the rules above cover it.
It uses up the one bad disk for about a second, and so is refused until a quorum of the others is proven. The leaver votes again if its heir never serves and the others still count on it.

Who sits where is only a matter of addresses, and a node that has them wrong loses only time. So voters pass them on with every question, and need no quorum to move.
But a wrong disk must not move the seats. A voter that has served believes in a handover only if the teller's database holds it, or its own, and needs a second teller if either disk may be the wrong one.

## A copy of the cluster

A restore drill has the cluster's id, and its disks hold the real nodes' addresses. Only its configurations tell it apart, so they must list none of the real voters.
A voter rebuffs a node that is no member at its address and lists none of today's voters. The first voter that joins the copy takes the real voters out of the copy's metadata.
For the same reason, [new ports for all voters cannot be rolled out](../../bugs/open/port-change-strands-voter.md) from the files that `setup` writes.

## Former voters

Founders whose seats have passed on still list themselves as the voters. With erased or restored data folders they would found a new cluster, or revive this one's past.
So each keeps a note *beside* its data folder, with the ending `.retired`. The leader also keeps telling them who votes now, and voters that all start first ask the other members whether the seats have passed on.

## When the leader fails

Followers give a leader up after 500 ms of silence, or up to 1.5 s while their own timers are late, since an election would add to the load of busy processors. A slow disk starts no election.
Nodes ask all servers at once which has a quorum. They leave a silent one within about half a second, and one that answers but stalls their session after four.
In ten rounds of `FailoverIT` on two cores (`644caa0`), claims worked again 0.4 to 0.6 s after the leader was killed, and 0.8 to 1.1 s after it was paused.

ZooKeeper elects the voter with the longest history, however bad its link. So voters probe their links with full packets. A leader with poor links resigns, and an election first tries for two seconds to do without such voters.
A long election also dials afresh every five seconds, since after a split TCP may sleep for two minutes.

## What the metadata store holds

| Under `/magpie` | Holds |
|---|---|
| `charter` | The cluster's format and random id, its first window, and the settings that never change. |
| `view` | The members, which of them have a session, each log's owner and epoch, drains, weights, voters and regions. |
| `starts`, `removals` | Each node's last start, and after which start it was removed. |
| `documents` | The logs' manifests, the [time's floor](../../../docs/design/fault-model.md#time), and the reserved windows. |

Every node watches `view`, which guides its work but may be stale: a dead node's session lasts about 6 s. What must be right is decided by compare-and-set, or read after a vote.
Above 32 members, nodes ask [less often](../../../docs/benchmarks/scaling.md#what-keeps-it-bounded), and the times on this page grow.

## Further rules in 0.6

**Choosing members.** A writer avoids slow machines, even if one zone then gets two copies. But while its links to all other zones are poor, its own zone may be failing, so it keeps a copy in each that takes entries.

**A copy of the cluster** shares the names that every request carries. So a node connects to a storage address that it found on joining only once that node knows it as a member, or has had a session for longer than an inherited one lasts.
And it fences a bookie, or writes back to it, only once its own metadata shows that bookie's [mark](../../../docs/design/storage.md#storage-does-not-trust-the-metadata).

A member that was down when the segment began is *left out*: the manifest says so, it gets no entries, and no takeover waits for it. A writer whose receipts take two copies begins such a segment once a member has been away for 30 s.
With any other member down, the other two must have run since the segment began. Writers roll over within about half a second of a member's return, so a rolling restart leaves that true.

Each takeover from four members counts the fourth's five seconds anew, from when the three have answered.
It then asks the other storage nodes. If a witness has an entry that the three lack, or any disk is ahead of the metadata, it waits for the fourth without a limit.

A writer that is resumed from a snapshot numbers new entries as it did those that it has forgotten, so members may hold two *versions* of an entry. The member on the writer's machine may have taken both, and so has no vote.
The other three keep the first that they get. A takeover keeps a version only once two of them have synced it, and replaces no other, so two takeovers cannot differ.
If two differ and the third is silent, it waits.

Each entry holds the checksum of the one before. The manifest records a closed segment's last checksum, so a reader can tell which version won.

If the manifest says that the segment's receipts took all three, one member without such a loss shows the end, once both others have answered or are given up.
A fourth member that a takeover did not hear checks the segment's end when it returns, and reports acknowledged entries beyond it.

A node also takes over a copy of each segment that has two in another zone and none in its own, while half of its space stays free.

A draining node is replaced in all its segments. If the cluster then keeps three copies, a fourth member leaves once the other three say that theirs are whole. A paused writer might still add it to a new one, so drains are numbered, and a manifest refuses members that were chosen before the drain's number.

A member that is left out because it is full or behind is told so, and then refuses a writer that has forgotten that.

Among the voters, a follower that cannot dial its leader asks to be called back. If that fails too, the next election passes over that leader, which also loses a tie. Where a link is cut, a third voter passes questions and promises on.

A filling disk goes through these stages:

A disk's *reserve* is a tenth of its file system, between 64 MB and 2 GB, and a third at most. It includes the ballast file. A node that was full takes events again at once if it has an eighth more than its reserve, and after 20 s if it has less to spare.

| Free space | What happens |
|---|---|
| Below the reserve, or over `max_bytes` | Logs go on without this node if they can. Otherwise new events are refused, while seals and results are still written. |
| Below half of it | Large checkpoints of sessions wait. Up to 16 MB further down, a ballast file of up to 32 MB is deleted. |
| Below a quarter | Only small entries and a takeover's write-backs are taken. |
| Below a sixteenth, or 12 MB if that is less | The disk is *spent*. Seals and results come ever more rarely, so that the rest lasts until something expires. Events are refused while results are over two retentions behind. |
| The last 4 MB | They are left to the metadata, which a trim must change. Reads, fences and deletions go on. |
| None | The store stops, and the node still deletes what others trim. |
