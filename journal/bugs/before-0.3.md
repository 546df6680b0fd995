# Bugs that the tests found

Status: a list. Each bug that was found before version 0.3, with its cause, its fix and its test.

## After a restart of the whole cluster, every log waited for ever

- **Symptom:** with all three nodes up again, status said that each log was "waiting for storage node n1 or
  n2 or n3". Nothing was lost, and nothing was published.
- **Cause:** a restarted storage node answers "I may have lost it" with BookKeeper's `DataUnknownException`.
  The client of the V2 protocol does not know that code, throws, and drops the connection. Recovery took it
  for silence. With one node restarted the other two decide, so only a restart of all showed it.
- **Fix:** that answer travels under a code which V2 does know, "no such ledger".
- **Test:** `RecoveryIT.aCrashOfAllNodesLosesNothingAndChangesNoResult`, and the log's own fault tests.

## A replaced process that was still alive could lose acknowledged entries

Found by reading, and at first only written down as a limit. But replacing a machine that seems dead
is just what an operator does.

- **History:** node a is replaced under its id while its old process is cut off. A writer with an open
  connection to the old one makes a new ledger, and has entries acknowledged by old a and b. A takeover
  hears "never had it" from new a and c, and ends the log: 10 of 20 acknowledged entries were gone. It
  also worked the other way round, with old a denying what new a had taken.
- **Cause:** a run trusted every ledger made after its start, including those made after its successor's.
- **Fix:** the ledger counter records each node's current run, and requests carry the latest run that
  their sender knows. An earlier run refuses them and hangs up.
- **Not chosen:** a lease needs clocks, and a paused process outlives it. Runs in each segment of the
  manifest would do, but make manifests larger for nothing that the counter does not tell. Vouching only
  for ledgers whose marker a run has taken would make takeovers wait whenever a member had missed it.
  A superseded bookie that stays down for good could be the replacement, if the old process started its
  own last; so it restarts, and membership decides which process leaves.
- **Test:** `ReplacedNodeTest`, whose two cases for these histories failed first.

## The same for a voter

This one stayed a documented limit for longer, because ZooKeeper's quorum protocol has no place for a run.

- **History:** voter a is replaced while its old process lives. The leader and old a commit a write.
  New a and the third voter, both proven, elect one of themselves without it.
- **Fix:** the guard's own questions carry each voter's latest run ([metadata.md](../../docs/design/metadata.md#a-replaced-process-may-still-be-alive)).
- **Not chosen:** a handshake on ZooKeeper's connections. Its hooks are not public, and would block the
  thread that accepts followers. Having each follower ask its leader, once connected, needs no handshake.
  A roster in memory alone is forgotten if the two others restart and hear only the old process.
- **Nearly missed:** two runs of one *leader* could share an epoch, since promises named only its number.
- **Test:** `TwinVoterTest`, which failed first, and four cases in `GuardTest`.
- **Then the audit found** that the old process could take its id back, old disk and all, if the
  replacement was paused for as long as a session lasts. Nothing was lost, but the replacement exited.
  Each start now signs a record that outlives its session (`MetadataTest`).

## Two more ways for a takeover to go wrong

Found by reading. Their tests came after the fixes, and fail when those are taken out.

- A bookie that was out of file descriptors said "may have lost it" of entries that it had, and three
  such answers end a log. It now gives no answer unless it can open a file. `OutOfFilesTest`. (It also
  reads three times, in case a flush moves the entry. No test provokes that race.)
- BookKeeper matches the answers to adds by entry alone. A fenced writer could be given the "synced" that
  was meant for a takeover's write-back of the same entry. Write-backs now have their own connection.
  `BookiesTest`.

## Damage to a running voter's log could spread

Found by reading, as were the next two.

- **History:** part of a voter's log is zeroed while it runs. ZooKeeper takes zeros for the end of a file
  and goes on with the next. As leader, the voter sends that log to a follower that is far behind, whose
  good disk then has the hole too. As a deposed leader it cuts its log back and loads it again, hole and
  all, and still counts as proven. (Writing the test showed that ZooKeeper 3.9.6 does notice a gap inside
  an epoch. It misses the lost end of an epoch, or of the whole log.)
- **Cause:** we checked the files when a voter starts, but ZooKeeper also reads them later.
- **Fix:** a leader sends its tree instead of its log. Every later reading must reach the last synced
  write, without holes, or the voter restarts.
- **Test:** four cases of `DatabaseTest`, which failed first. They drive the database, not whole voters.

## A power cut could make good voters look damaged

- **History:** the cut keeps the first and last sectors of a write, but not one between. ZooKeeper forgives
  a write that ends early, but this one fails its checksum. With two such voters, both wait for an operator.
- **Fix:** `LogEnd` drops a last write that lacks a whole sector. A flipped bit is still damage.
- **Test:** `DatabaseTest.aLastWriteThatLacksASectorWasNeverFinished`, which failed first.

## Three size and shape claims lacked a condition

- "No tree beats the flat merge" is false for a key that the flat merge cuts. Take leaves x = 2, y = 5 and
  z = 4, and keep one key: the flat merge gives z the interval [0, 4], and a chain [4, 6].
- "A merge with slack has at most P tuples" is false up to 1,024 values, where nothing is compressed. Two
  leaves of 500 give 1,000 tuples, and P is about 440.
- "A key above 1/1,025 is listed" needs names of 48 bytes at most.

Only the text was wrong. No published bound was affected.

## Found with the simulation

Most of these were suspected while reading the code, and then shown by a named scenario, which failed
at the seeds given and passes now. A seed replays only on the code that it ran on, since any change
shifts the dice. None lost or doubled an event, or broke a bound.

### Two voters that restarted with wrong clocks sealed hours of the future

- **Cause:** a node that did not know the time yet offered its wall clock as its belief. Two such
  beliefs were a majority, which even the voter that had kept the right time followed.
- **Fix:** only a node that knows the time has a belief, and one belief outweighs any majority of
  clocks. A node that starts waits up to 3 s for one.
- **Test:** `votersThatStartWithWrongClocksLearnTheTimeFromOneThatKnowsIt`, all 16 seeds.

### `latest` went backwards

- **Cause:** a node did not ask the publisher if, by its own time, the next window had not ended. Its
  time lags when its processor is slow, or when all clocks have just leapt.
- **Fix:** it always asks; through another node, if its own link to the publisher is bad. The price
  is a 503 for `latest` while the metadata store has no quorum.
- **Test:** random seeds 184, 281 and 291, and 32 in all of the first 2,300.

### A backlog listed healthy shards as missing

- **Symptom:** with 2 of 16 shards unreachable, the ninth window of a backlog lacked 14.
- **Cause:** the publisher works on eight windows at once. While it waited 8 s for the dead group, the
  others had nothing left to deliver, yet that time counted against them.
- **Fix:** a group that owes nothing is awaited afresh with each new window.
- **Test:** `inABacklogOnlyTheUnreachableShardsAreMissing`, 7 of 20 seeds. The first draft made its
  backlog by a leap of all clocks, which the cluster rightly ignores while a voter is cut off.

### A node that reached the stores but no peers fought for logs

- **Symptom:** over 200 takeovers in a minute, where three would do. A node that came back from
  isolation seized logs in the same way.
- **Cause:** after 3 s without any witness, a standby claimed regardless.
- **Fix:** without a witness, it claims only once the owner's session has ended, or if no other node
  has one. So an owner that dies along with all three witnesses is replaced only then.
- **Test:** `aNodeThatReachesOnlyTheStoresDoesNotFightForLogs` and
  `aNodeThatComesBackFromIsolationSeizesNothing`, all 20 seeds.

### Nodes without shards were asked to be witnesses, and never answered

- **Symptom:** with separate roles, a crash delayed a result by 6 s.
- **Fix:** every node serves as a witness.
- **Test:** `nodesWithoutShardsAreWitnessesToo`, all 20 seeds.

### A node with slow storage kept taking logs back

- **Symptom:** 15 of 120 results were more than 3 s late.
- **Cause:** a node without logs has no sign that it is slow. After each penalty it tried again.
- **Fix:** before it accepts an offer, it times one read from a log.
- **Test:** `aSlowNodeGivesUpItsLogsAndSeldomTriesAgain`, seeds 2, 4 and 6.

### A log was taken from an owner that had recovered

- **Cause:** after a storage outage, an owner called itself stuck for 3 s although it was serving.
- **Fix:** that ends once it serves, a second after its last failure. The check was too sharp as
  well: it took one balanced instant as settled, while a claim could be on its way. Such a claim now
  has 400 ms to land and may be evened out once (one seed in 16,000 needs that). No log may move
  after that.
- **Test:** random seeds 211 and 1157.

### Catching up after hours took more than half a minute

- **Cause:** only the owner that sealed an outage's windows knew that they were empty. After one more
  move, each was looked for in the log by itself.
- **Fix:** one look at the log reveals the whole gap, to any owner.
- **Test:** `aRestartAfterHoursDoesNotTurnTheBacklogPartial`, seeds 1, 4 and 5.

### A saved batch was refused with "none is saved"

- **Cause:** a retry whose region was retired meanwhile is refused only if no owner has it. An owner
  that had been replaced without noticing said that it had not.
- **Fix:** an owner confirms that it still is one before it says no. A try that is still on its way
  when the region is retired can yet be saved after another try's 400; [api.md](../../docs/reference/api.md) says so.
- **Test:** `anOwnerThatWasReplacedDoesNotDenyThatABatchIsSaved`, all 20 seeds.

## Two runs under one id took turns for ever

- **Symptom:** two processes with one id, which reached the voters but not each other, both stayed up.
  The first test of this failed, and was made milder: it let the older run reach the newer. That was a
  wrong guess that the test was at fault.
- **Cause:** each took the other's silence for death, and wrote its own presence over the other's.
- **Fix:** only a starting run does that. A running one waits, and stops if the other's entry outlives
  three sessions. Comparing start times instead would have needed clocks that agree.
- **Test:** `MetadataTest.ofTwoRunsThatCannotReachEachOtherTheOlderGivesUp`.

## A metadata leader on a poor link kept the lead

- **Symptom:** `magpie torture`, seeds 3 and 4. While one node lost 30% of its packets, or had 1 Mbit/s, a window was
  partial after 10 s, or complete after 12 s. Fencing a log took up to 10 s, and ended when the link was mended.
- **Cause:** that node led ZooKeeper, so every claim and takeover went through its link. When the followers gave up
  on it they elected it again, twice in 11 s, because it had the longest history.
- **Fix:** voters probe each other (`LeaderFitness`). One whose links are poor, while a quorum of proven others have good ones,
  resigns and stays out of the election. Safety is untouched: it only ends a term and waits.
- **Test:** `PoorLinkTest`; `magpie torture --faults slow-link,lossy-link`.

## A publisher on a slow link published results without healthy shards

- **Symptom:** `magpie torture`, seed 7. With the publisher's link at 1 Mbit/s, four windows were partial, two of them
  without any shard, though two of three nodes were well.
- **Cause:** a log's owner counted as working if its appends were prompt. A result is small, and got through. The
  parts that it is made from did not.
- **Fix:** a publisher that gets no timely reply for a group, neither directly nor by a detour, reports itself stuck,
  and a standby takes over.
- **Test:** `magpie torture --seed 7 --faults slow-link,lossy-link,slow-link,flap,one-link,slow-node --duration 3m`.
  Its worst window went from 15.7 s to 3.1 s.

## An owner on a slow link kept groups whose parts it could not deliver

- **Symptom:** `magpie torture`, seeds 21 and 22. Windows were partial at the deadline, and hardly a log moved.
- **Cause:** the same blind spot. Its clients had left, so its few appends were prompt, and a ping got through often
  enough for it to seem alive. Standbys grow more patient with an owner whose pings are late, which suits a busy CPU.
- **Fix:** a node whose own loop is on time, but which hears from no other node promptly, reports all its logs stuck
  (`OwnLink`). Only a standby that is well takes them, so a slow network everywhere moves nothing.
  At first the verdict stood for 4 s, and the simulation (seeds 933, 1294) saw logs move after the link was mended.
- **Test:** `OwnLinkTest`; `magpie torture --seed 21 --faults slow-link,lossy-link --duration 150s`.

## A publisher with a stale view asked itself for groups that it had lost

- **Symptom:** `magpie torture`, seed 21. With 30% loss at the publisher, a window lacked five groups that had had
  healthy new owners for five seconds.
- **Cause:** it had lost the metadata store, so its view still named itself. It answered its own requests promptly
  with nothing, which never counts as a reason for a detour.
- **Fix:** every fourth request for a group of its own goes by way of another node.
- **Test:** the same run. It depends on which node leads, and did not strike in every run before the fix either.

## A full disk could crash the node's process

- **Symptom:** `magpie torture --seed 3`, once in about eight full disks. The journal failed for lack of space, and
  the JVM died of SIGSEGV in native code. No event was lost and every result held, but the node stayed down.
- **Cause:** a bookie whose journal fails shuts itself down and frees RocksDB and its caches. Requests and repair went
  on until the supervisor noticed, up to 100 ms later. That run's crash report was lost, so the thread is not known,
  but closing a store under its readers gave a SIGSEGV in `RocksDB.get` at the first try.
- **Fix:** `FailStopStorage` waits for reads and appends under way before it closes, and refuses later ones. A stopping
  bookie answers every read with a plain error, never "never had it" or "may have lost it". Closing also waits for
  BookKeeper's cleanup of the index, which it would give only a second. That race was read in the source, not seen.
- **Ruled out:** Zstandard. `Packing` shares no context or buffer between calls.
- **Test:** `ClosedStoreTest`, which does not cover the wait for the cleanup; `magpie torture --faults full-disk`.

## A takeover waited four seconds after an earlier power cut

Found on real machines. Locally a killed process closes its connections, so this could not show.

- **Symptom:** in four of 30 faults at a window's close, the result came after 5.5 to 6.3 s. The new owner
  was "waiting for storage node n0 or n1 to take a copy of the last entries", though only n1 was cut off.
- **Cause:** recovery writes a log's tail back over a connection of its own, which is idle otherwise. n0
  had lost power 40 s before, so the first write on it was reset. Nothing tried n0 again until the write
  to n1 had timed out.
- **Fix:** a write-back that fails quickly is sent again.
- **Test:** `BookiesTest.aRestoreSurvivesAConnectionThatDiedUnnoticed`, which failed first.

## A node said that its copies were whole while they were not

- **Symptom:** `BadDiskTest.findsAndRepairsDamageWhileItRuns` failed once in a full run. The node
  reported no short segment, yet could not serve the segment's first entry.
- **Cause:** by reading, either of two. Repair checked a damaged segment only from the first bad entry
  that it had met, and trusted those before it until the next scrub. And the count of short segments
  was brought up to date only at the end of a round.
- **Fix:** any damage has the whole segment checked again, and the count rises before the copying starts.
  The test is unchanged.

## A Kafka bridge that woke from a pause could count a batch twice

Two ways, both found by reading, and at first only written down as limits.

- **A split plan.** When the names of refused regions outgrew a commit, the plan was halved under a new name. The
  old name was never saved, so a paused bridge could still save it once the regions were allowed. Now the plan
  holds a bit for each offset, which always fits, and a record keeps its one name.
- **A forgotten session.** The bridge checked its plan's age and then sent it, and a pause can fall between any check
  and its request. Only the group can check and save in one step. So a *timed* session numbers its batches by time, and
  the group refuses to begin one below a horizon that follows its seals, and forgets one only below that horizon. No
  clock is trusted, and no format changed. A deadline in the request would have had to travel in every piece.
- **Tests:** `LaneTest.refusalsFitACommitAndGiveNoRecordASecondName` and
  `SessionsTest.aTimedSessionsBatchIsNeverTakenTwice`, which both failed first.

## A log whose owner was removed never found another

Found by reading.

- **Cause:** standbys are chosen around a log's owner, and only a log that was never claimed could be taken by anyone.
  A removal checks that the node owns nothing, but by a view, and a paused node can wake and claim before it learns
  that it was removed. Its logs then stood still for good.
- **Fix:** a log whose owner has been no member for some seconds is claimed like a new one.
- **Test:** `ElasticScenariosTest.logsWhoseOwnerWasRemovedFindAnother`, which failed first.

## Entries that list many regions could fill an owner's heap

Found by reading. Entries wait to be summarised until they hold 40,000 events, but a batch of one event may list a
thousand regions: over 100 MB a group in one window. Regions now count towards that limit (`WindowRecorderTest`, which
failed first).

## A removed node could come back into a manifest

Found by reading.

- **History:** a writer makes a ledger, and is held up before it records it. Its members are drained, erased and
  removed. A removal deletes the member and then the drain, but a view can hear of the second first: in a crowd it
  is built to. By that view the nodes were neither draining nor gone, so a segment was recorded that had no copies.
- **Fix:** members are admitted by the view from before the ledger was made.
- **Test:** `DrainTest.membersThatWereChosenBeforeTheirDrainStayOutAfterTheirRemoval`, which failed first.

## An export could be forgotten before its six minutes

Found by reading.

- **Cause:** age was counted in seals, and after an outage six overdue windows can be sealed one by one within a
  moment. An export that was saved just then lost up to six windows of its time, and a retry would have counted
  again. The number of windows in six minutes was also rounded down.
- **Fix:** only a seal that reaches the present counts, and the number is rounded up.
- **Test:** `GroupStateTest`, which failed first.

## A standby could follow the wrong writer

Two ways, both found by reading.

- **A writer that it never heard of.** A `give-up` may shorten a log, and the next writer puts other entries there. A
  follower began afresh when it heard a new writer's mark, but not when it took the log from one without having done so. It
  then kept lost batches and lacked saved ones. Now a takeover continues a replay only if it closed the very
  segment that the replay went by. A roll-over just before the takeover thus costs a fresh replay.
- **A deposed one.** Once marks of different writers could no longer be compared, an owner that had not yet
  noticed its loss could replace its successor's mark at each ping. Its word is now ignored.
- **Tests:** `FollowerTest` and `StandbyTest`, which both fail without their fix.

## Two waits that the wider audit found

- **A replacement at a new address got no copies while the old process was paused.** BookKeeper's client
  keeps a connection for each bookie's name, and a paused process keeps it open. Three nodes stayed on
  two copies. The name now changes with the address. The audit's `twin` fault failed first.
- **A secured node whose clock was weeks slow would not start,** and exited with the status that tells
  systemd not to try again. Certificates now count from 1970. The audit's `clock-weeks-slow` failed first.

## The commands took half an answer for a whole one

Found by reading: one of the fault recorder's readers excused unreadable JSON, and no other caller did.

- **Cause:** Java 17's `HttpURLConnection` ends a body quietly if the connection closes before its stated length.
  If a node died in mid-answer, `status --json` and `rollup --json` printed a part and exited with 0. Other commands
  failed instead of asking the next node, and a fault run's audit ended with "cannot tell".
- **Fix:** `NodeApi` compares the length, and a short answer counts as none.
- **Test:** `ClusterApiTest`, which failed first.

## The Kafka bridge knew only readers as its spares

Found by reading. It shared the commands' way to find further nodes, which picks those with the role `api`. Where
roles are apart, the death of the one named node left it waiting on nodes that take no events. Nothing was lost.
It now picks by the role `ingest`. In `ClusterApiTest` the old choice failed first.

## An expired result was said never to have existed

Found by reading. To tell 410 from 404, the API guessed that a history of under 29 days had lost nothing. With a shorter
`results_retention`, an expired window got 404, "before this cluster's first", and the message named a wrong first window.
It now compares with the real one. `ResultsTest.aResultExpiresUnderAShortRetentionToo` failed first.

## After a slow link, five logs stayed on two copies

Found by running the documents' example `./magpie torture --seed 7` on a busy machine. The link was well again, and no answer
was wrong, but `status` said "moving back to 3 copies" for the 90 s that the run allows. The nodes' logs were lost.

- **Cause, most likely:** a node waited for answers on a connection that was open but brought none. In 95 more such faults, of
  14 s at most, a storage node "did not answer" for up to 29 s. That fits TCP backing off at the bookie's end after heavy loss. Our end has a
  timeout, but only for bytes that are not acknowledged, and nothing else ever hung up. The full 90 s were not seen again.
- **Fix:** a probe that gets no answer in 4 s closes the connection. In 82 more faults (`4469ab6`) the longest such spell was 4.1 s.
- **Test:** `LogWritingTest.leavesAConnectionThatStaysOpenButBringsNoAnswers`, which failed first.

## One flooded group left nobody to relieve a stuck owner

Found by reading, and shown in the simulation. A group that gets more than any one machine can save moves on to the next that has
room, and each node that loses it is on probation, for up to 160 s. Soon all standbys were, and an owner whose appends then hung kept
its logs until a probation ended. No answer was wrong.

- **Fix:** a node that is on probation only for such a group still takes a stuck log.
- **Tried first:** the taker keeps the group for two minutes. It moved as often as before, since its seals are late too.
- **Still so:** such a group keeps changing hands, 14 and 20 times in the first two minutes of two runs on five simulated nodes, then more rarely.
  A node whose machine was full when it lost the group still relieves nobody until its probation ends.
- **Test:** `OverloadScenariosTest.nodesThatOneGroupWasTooMuchForStillRelieveAStuckOwner`, which failed first.

## Space did not come back while trims went on

Found by `LimitsIT` on busy cores. A half-empty file was rewritten only once trims had paused, in the belief that the next trim
would empty it. But summaries stay for 25 hours, and with a short retention trims never pause. A node could so hold ten
times its summaries, until its room ran short. No answer was wrong.

- **Done first, and undone:** the test got longer windows, so that summaries were a smaller part. That hid the fault.
- **Not built:** a rewrite every minute. Under a steady load it would copy events that are about to expire.
- **Fix:** files are also rewritten when over half of all their bytes are garbage. As a rule that frees more than it writes.
- **Test:** `SpaceTest.spaceComesBackThoughTrimsNeverPause`, which failed first. `LimitsIT` as it was then passed 3 of 3 on busy cores.

## A compaction could let the journal go too early

Found by reading BookKeeper, in the review of the fix above; never seen. A full file is synced by the next flush, which takes
the list of such files and syncs them outside its lock. If a compaction's flush took the list, a checkpoint found nothing to sync, and
moved the journal's mark. A power cut during that one sync would lose this node's copy of acknowledged entries, and a cut of all nodes
could lose them for good.

- **Fix:** a full file is synced before the next begins, under the lock.
- **Shown by** `strace -f -y -e trace=fdatasync,fsync,openat` over `SpaceTest`: 52 of 63 files were unsynced when the next
  began, and now none of 60. No test makes the race itself.
- **Still so:** BookKeeper only logs a sync that fails in a compaction. That disk then counts as the one damaged disk.

## A voter lost the thread that sends its votes

`PrometheusIT` failed once: after one of three nodes was killed, the other two elected no leader in 90 s. It looked like chance, but
the log had an exception from ten seconds earlier. ZooKeeper looks a connection up twice, and one had closed in between. That ended the
voter's one sending thread, while the voter went on as a follower and looked well. No answer was wrong; results stopped.

- **Not built:** restarting the voter when that thread ends. The race is likeliest when a leader dies, and a restarted voter makes no quorum then.
- **Not built:** switching off the check that makes the second look. It also drops connections to machines that are cut off.
- **Fix:** `Elections` catches the failure. The election sends its vote again.
- **Test:** `ElectionsTest` makes the race, and shows that the stock code fails in it.
- **Since 0.3:** if that thread ends for another reason, the node stops.

## A token for monitoring could read raw events

The scope `read` covered every `GET`, so the token that Prometheus holds could replay each saved request. Replays now need a scope
of their own, `replay`. `SecuredApiTest` and `SecurityIT` test it. The checks missed it because they held the code to the
documents, and the documents had the same mistake: nobody had asked what the least trusted holder of each scope needs.

## The dashboard called a partial result exact

A result's bounds speak only of the shards that it includes, but the tile above the ranking said "every count is exact" while whole
shards were missing. The two tiles about accuracy now say that they cover a part. `DashboardIT` tests it. Its earlier
test of a partial window sent no events, so those tiles were blank there.

## `magpie verify` passed windows of which it had checked nothing

A result that lacks every shard claims nothing, so all its claims held, and the command printed "ok". It also stopped at the first
window that it could not replay, without a word about the rest. Such windows are now listed as not checked and fail the command,
and a partial result's missing shards are named. `VerifyCommandTest` tests it. The checker's own tests all spoiled a claim; none
took the evidence away.

## A burst of 15 seconds could move logs

**Cause.** A group's weight was rewritten after three rounds of 10 s that were all far off. A burst of 15 s
covers one round whole and the ends of two others, which was sometimes enough.
**Fix.** It takes four rounds, which no burst of under 20 s can touch.
**Test.** `ElasticScenariosTest.aHotSpotThatWandersMovesNothing`, unchanged. It failed when an unrelated change
altered the simulation's random draws. The same scenario fails on 0.2.0 in 7 of 300 seeds.
**Why it was missed.** The scenario runs two seeds, and the bug needs a particular phase between burst and rounds.

## Idle connections could exhaust a node's memory

A caller that opened a stream and pipelined more requests behind it made the node keep up to 64 KiB of direct memory, or over
100 KB of parsed headers, for as long as the connection lasted. Nothing was charged for it. With 13,000 such connections the node ran out
of heap, and with 17,000 it ran out of the direct memory that storage needs too.

Everything that a connection keeps between two reads now counts towards one limit (`HeldBytes`), and beyond it the connections that have kept
the most for the longest are closed. Refusing the newest would let stalling callers shut out prompt ones. Closing the oldest, which we
built first, let eight hostile connections cut off honest streams and a fifth of the honest requests. That version also still ran out of heap: Netty tells a closed connection's handlers only after it has read from every other
ready socket, so thousands of evicted connections were still holding their memory. They are now told at once.

`HostileCallersIT` tests it, and fails on 0.2.0. The earlier tests of the limits each used a few connections, and the limit on their
number rested on a guess of 32 KiB for each that nobody had held against the worst case.

## Readers of old results could stop all writing

Every request for a result that had left the cache began a read of up to 2 MB from storage, over the connections that appends use.
A burst of 1,500 such requests to each node stopped receipts for over 20 s, and made windows partial. A node now makes two such reads at
a time. For the same reason it builds only two pages of metrics at a time, and it no longer copies a result for each reader of the stream.

`HostileCallersIT` tests it, and fails on 0.2.0. Replays and rollups had such limits; these reads looked too small to need one, since our
tests' results have 16 regions and not 1,000.

## Failed writes could cost all voters their metadata

After a failed fsync a voter started again and believed all that it could read, though some of it was only in the kernel's cache. After a
later power cut the voters did not come back. A snapshot was written in place over a good one of the same name, a purge trusted snapshots
that it had not read, and an empty voter counted as a copy when a damaged one decided to drop its files. A voter's files now take no write
after the first that fails, and each start puts the log on disk; [voter-disks](../decisions/voters/voter-disks.md) has the rest. `VoterDisksIT`, `FullVotersIT`,
`DatabaseTest` and `OldDiskTest` test it. The checks missed it because they ran voters inside the test's process, where no fsync can fail
and no unsynced write is lost, and because they harmed one disk at a time.

## A flipped bit ended a voter's log in silence, or kept the voter down

ZooKeeper takes a record with a damaged length for the end of the log. A damaged snapshot could fail the start although an earlier one and
the log held everything. And our check of the log's end read the whole file, so a long one exhausted the heap at every start. Logs are now
read in blocks, a whole record in a damaged frame counts as damage, and snapshots are checked before ZooKeeper parses them. `DatabaseTest`
flips each bit of a frame, and `VoterDisksIT` uses the launcher's flags. The earlier tests flipped one bit, inside a record's body.

## A write that a voter had dropped could live on in its snapshot

A new leader's snapshot may hold a write that is never committed. If that voter was later told to cut its log back, it loaded the snapshot
and kept the write. It now refuses, and copies the data from the leader. `DatabaseTest` tests it. This was found by reading; the tests of
cutting back had no snapshot but the empty first one.

## Registering regions one at a time filled the voters' heaps

Each new region rewrites the whole list, and ZooKeeper keeps its last 500 writes in memory, which came to 800 MB. `Database` now keeps
at most 0.5% of the heap in such writes, and a follower that is further behind gets a snapshot. `VoterDisksIT` tests it with a heap of 128 MB.
The tests of many regions had short names, and registered them in a few batches.

## A reader could use up the metadata store's time

Each `GET` of a drain made two transactions and some twenty reads, and each `GET /v1/regions` serialised the list on the thread that all
calls to the store share. A node now works on four drains' answers at most, and readers of the regions share one answer. `LimitsTest` tests
it. The tests of hostile readers had looked at memory and connections, and not at the work behind an answer.

## The engines' errors were not logged, and a dead thread went unnoticed

BookKeeper's and ZooKeeper's loggers were switched off, because they call it an error when another node stops. That also hid the failed
writes of a full disk. A thread that died was at best logged, and a periodic task that threw was never run again, without a word. Now all
errors show but for those in `ExpectedErrorFilter`, and `ThreadWatch` ends the process. `LoggingTest`, `LogsIT`, `ThreadsTest` and
`DeadThreadIT` test it. The checks missed it because they demanded a quiet log, one of them demanded this very silence, and none ended a thread.

## `give-up` with a wrong name made the voters trust their disks

A node that had not joined could not look the name up, so it overruled the voters first and checked afterwards. The name of a voter
that was up and waiting passed too, and so did that of any node without a vote. The voters are now overruled only for a voter that does not
answer or cannot open its database. The other administrative commands check their names before they change anything. `WaitingIT` tests
it. The earlier test of a wrong name ran on a healthy cluster, where the check came first.

## Administrative acts left no trace

Nothing recorded who had drained, removed or given up a node. `Router` now logs and counts every route that needs the scope `admin`,
and `Tokens` each reload. `SecuredApiTest` tests it. No document had promised it, so no check looked for it.

## No test noticed a missing fsync

The tests killed processes, and the kernel keeps what a killed process wrote. `PowerCutIT` loses those writes, on real file systems, and
fails if the bookie's journal, ZooKeeper's log or a node's own files are not synced.

## Three seconds of wrong time on all clocks stopped results for hours

The cluster's time jumped whenever all voters' clocks agreed, so the groups sealed hours of the future, and nothing could be published
once it had jumped back. It now [leaps only after five minutes, and never back](../decisions/time/time.md). `ClockIT`, `ClockScenariosTest` and `LeapScenariosTest` test it.
The checks missed it because the documents excluded it from the fault model: the simulation and the torture took care never to make all clocks wrong, and the
simulation's one leap of all clocks moved the true time with them.

## A dead voter's clock counted for ever

A voter's last sample stayed in the table until it was replaced, so a dead voter went on voting, and the live ones could never be unanimous about a new time.
Each poll now stands alone. `ClockScenariosTest` and `LeapScenariosTest` test it. No check had combined a dead voter with a lasting change of the clocks.

## Events that a partial result lacked were trimmed unread

Events expired by their window's date, so after an outage longer than the retention a group trimmed them as soon as it was back. A leap of the clock
likewise expired events, results and summaries. Age is now [time served since the window was sealed and published](../decisions/history/retention.md). `RetentionIT` and
`RetentionScenariosTest` test it. The simulation's model had judged expiry by the same rule as the server, so it saw these trims and approved of them.

## Seals that followed the publisher made sessions old

Found by reading. A group seals whatever is published without it. On a node whose time was behind the publisher's, each such seal counted as a window's worth of age for
sessions and OpenTelemetry fingerprints, many times a second. Only a seal that is exactly due counts now. `GroupStateTest` tests it. Its earlier test had only bursts of overdue seals.

## A retry that came after its session had expired was counted again

**Cause.** A group forgot a session completely after 15 minutes and the retention, and the Java client retries for ever.
**Fix.** An expired session leaves a tombstone, and then a time before which unknown batches get 409 ([retries](../decisions/ingest/retries.md)).
**Test.** `RetriesIT` cuts the real client off while a node's clock is moved on. On 0.2.0 the batch counts twice. `ExpiryScenariosTest` covers
dropped tombstones, wrong clocks and tries that are held up.
**Why it was missed.** It was known, and documented as a limit of the API, and `SessionsTest` asserted it. Nobody compared that with the client's own promise.
The simulation's random runs last under a minute.

## Other events under a used number got a receipt

**Cause.** A retry was recognised by its name alone, and its receipt was made from the events that it carried.
**Fix.** Groups keep a digest of each batch's events, and every group of a source's row hears of each batch.
**Test.** `RetriesIT` tries both protocols and withdrawals, through every node and after kills. One source in each run of the simulation reuses numbers, and two planted bugs show that it sees.
**Why it was missed.** Every test's sender kept the rule that a retry has the same events, and the README's example was only ever run once.

## Valid sessions exhausted the heap, and again at every replay

**Cause.** Sessions, redated runs and fingerprints were bounded by their number in each group. Sixteen full tables with long names were larger than the default heap.
**Fix.** They share a budget in bytes, and tokens have limits ([session-memory](../decisions/ingest/session-memory.md)).
**Test.** `SessionFloodIT` floods nodes that have the launcher's flags, and then kills one and all. `SessionMemoryTest` measures the real objects, and `TokenLimitsIT` tests the limits.
**Why it was missed.** The tests filled one table, with short names, and never measured it.

## Checkpoints of a large table of sessions used up the disks' reserve

**Cause.** Every seal wrote the whole table, even when the disks were full. The reserve assumed that seals are small, but senders decide their size.
**Fix.** A large checkpoint waits until as much else has been logged, and while the disks are full, checkpoints of any size are rare.
**Test.** `CheckpointTest`.
**Why it was missed.** The tests of full disks had a handful of sessions, and the floods of sessions had unlimited disks.

## A batch with 50,000 new regions held up every call to the metadata store

**Cause.** Each name was looked up in a list, on the thread that delivers all of ZooKeeper's answers.
**Fix.** The lookup uses a set, and a batch with more regions than any cluster allows is refused before it gets there.
**Test.** `MetadataTest.moreRegionsThanAnyClusterAllowsAreRefusedWithoutAskingTheVoters`.
**Why it was missed.** The tests of the limit added one region at a time.

## Full disks lost acknowledged events and old results

- **Cause:** a compaction ran on a full disk, and its write failed. Only a failed checkpoint stopped the store, so later entries were
  indexed at wrong offsets, and then the journal was deleted. Every node did the same.
- **Fix:** there is no compaction, and every failed write or sync stops the store. [ledger-files.md](../decisions/storage/ledger-files.md) has the design.
- **Tests:** `FullDisksIT` on real nodes. `FailingWritesTest` fails each call of a run in turn, and `RepeatedCrashesTest` does so at random.
- **Why it was missed:** the one test with full disks trimmed nothing, so nothing was compacted, and the torture filled one disk at a time.

## Failing writes made every node discard a healthy store

- **Cause:** a store that failed to open three times was set aside if an empty one then opened. Writes that fail now and then do that by chance.
- **Fix:** a store is never set aside. It is opened again until that works.
- **Test:** `RepeatedCrashesTest`, whose faults also strike during the start.
- **Why it was missed:** our faults always failed every write, so the empty store failed too.

## Damage on every copy ended a log early

- **Cause:** a bookie said "may have lost it" both for an entry that it did not find and for one that it could not read, and three such
  answers ended the log. In the results log, that published a window a second time.
- **Fix:** a bookie now says "damaged" where it knows, and recovery waits if a quorum may be damaged. A recovery that keeps failing
  no longer opens a new ledger at each try.
- **Tests:** `DamagedCopiesTest` and `RottenFilesTest`. `DamagedJournalIT` follows the operator's way out on real nodes.
- **Why it was missed:** the argument, the model and the tests all allowed one bad disk, and nothing asked what happens beyond that.

## One flipped bit in a journal kept a node down

- **Cause:** BookKeeper's replay allocated as many bytes as a record's length said. We caught the `OutOfMemoryError`, but the launcher
  tells the JVM to exit on one.
- **Fix:** our own replay, which believes no length without a checksum.
- **Tests:** `DamagedJournalIT` and `RottenFilesTest`.
- **Why it was missed:** tests ran bookies without the launcher's flags.

## Scrubbing could not keep up

- **Cause:** it read 1 MB a second, while the reference load stores 13 to 21 MB a second on each node. A pass took about a day, and
  the oldest results came last.
- **Fix:** the pace is what covers the stored bytes in an hour, and `magpie_storage_scrub_age_seconds` shows how it is doing.
- **Test:** `ScrubberTest` runs twelve hours of the reference load on an injected clock.
- **Why it was missed:** the only test had a store of 2 MB.

## Long latencies over many regions exhausted the heap, and again at every replay

**Cause.** The first latency of 2^32 µs or more made a recorder allocate 4 KB, and there is a recorder for each shard, region and open window.
Behind that, nothing compared what a group held with the heap, neither when events were admitted nor when a node took over a log.
**Fix.** The high bits grow with the buffer. Each group has an allowance, each batch is charged against it, and every replay reserves its memory
([heap-shares](../decisions/ingest/heap-shares.md)).
**Test.** `HostileEventsIT` sends those events to nodes with a heap of 512 MB and kills one. `WindowChargeTest` holds the charge to the measured objects,
and `MemoryScenariosTest` simulates small and unequal heaps.
**Why it was missed.** Sizes were bounded for one recorder and one table, and never multiplied by their number. The simulation had no notion of a heap,
and no test had both many regions and long latencies.

## A result over 4 MiB stopped publishing for good

**Cause.** A result had to fit one entry of the log. The limit on regions was meant to ensure that, but regions could be retired and replaced while
a window was open, and JSON spells a control character in six bytes. A node's part had to fit one message in the same way.
**Fix.** A large result goes into the overflow log in chunks, and a large part travels in slices. The rate at which regions are retired is limited.
**Test.** `HostileEventsIT`, and `MemoryScenariosTest`, where the publisher also crashes between two chunks.
**Why it was missed.** The tests of the region limit used short names, and never read the result of a window in which the list had changed.

## Ranges, trace exports and replays could take far more heap than their input

These were found by reading. A range kept every region that had ever been registered in it. A span can take its names from its resource, so an export
could grow tenfold as events. A replay made all the text of a batch at once, which can be 20 MB.
**Fix.** A range is weighed before it is folded, an export's events are counted in bytes, and text is made a row at a time.
**Test.** `RangeMergerTest`, `TracesTest` and `ReplayTest`.
**Why it was missed.** Each had a bound on its input, which was taken for a bound on its memory.

## Two disks that were lost in turn could take acknowledged entries with them

**Cause.** A roll-over writes to its new ledger, and acknowledges entries, before the manifest lists that ledger. A member of the new
ledger alone could lose its disk, find nothing to repair, and report no short segments. A second member could then lose its disk within the
fault model. If the writer then reached ZooKeeper, recorded the ledger and died, and the third member had been behind, the log ended early.
**Fix.** The counter remembers each log's last roll-over. Before a storage node reports on its repair, it bars any such ledger that is older than
its run and still unrecorded, by compare-and-set on the manifest. A check by the writer would not do, since the writer can pause after it.
To bar without the counter would cost a write to every manifest at every start.
**Test.** `StorageScenariosTest.aLedgerThatLostCopiesBeforeItWasRecordedIsNeverRecorded` lost an entry in ten of ten seeds before the fix.
**Why it was missed.** It takes four storage nodes and five faults in order. The Spin model has three nodes, so each is a member of both ledgers. We
thought of it while writing down when the simulation may spoil the next disk; no random seed had met it.

## An idle log could be left without a writer

**Cause.** The publisher noticed that the writer of its summaries or rollups had failed only at the next append. A late takeover by an earlier tenure
on the same node could oust that writer. The log then did not roll over when a member restarted, and that node reported short segments until the next append.
**Fix.** `SideLog` looks at its writer every 1.5 s, and takes the log over again if it has failed.
**Test.** `StorageScenariosTest.anIdleLogWhoseWriterWasOustedStillRollsOverAfterARestart`. One random seed in 20,000 found it.
**Why it was missed.** The simulated log had no segments, so an idle log needed no writer there.

## The scrubber found one damaged segment a second

**Cause.** Each step ended at the first damage. A disk with rot in hundreds of segments stayed damaged for minutes.
**Fix.** A step reads on, and reports every damaged segment that it meets.
**Test.** `StorageScenariosTest.rotInManySegmentsIsFoundInOnePassOfTheScrubber`. A random seed found it.
**Why it was missed.** The tests with real disks damage only a few segments.

## A standby blamed an owner for the time that it had waited for storage

**Cause.** A new owner has two seconds and the grace before it must seal. That time ran from its claim. If storage held its takeover up, it lost
the log while it was rightly giving senders the grace again.
**Fix.** The time runs from when the standby first hears of the new writer.
**Test.** `StorageScenariosTest.anOwnerThatHadToWaitForStorageIsNotBlamedForGivingTheGraceAgain`. Random seeds found it.
**Why it was missed.** A takeover of the simulated log took one round trip, and never waited for a member.

## An owner whose takeovers kept failing was relieved later than one that hung

**Cause.** An owner says that it is stuck when it has failed for three seconds, counted from the first failure. A takeover that waits for
storage fails only after two seconds, so the verdict came at the third failure, and the log moved after 8.2 s.
**Fix.** The three seconds count from the owner's last progress.
**Test.** `OverloadScenariosTest.nodesThatOneGroupWasTooMuchForStillRelieveAStuckOwner` failed when it first ran on the real log store. Its limit of 8 s is unchanged.
**Why it was missed.** With the simulated log a slow takeover simply hung, and that was noticed after four seconds.

## Damage in an open segment waited for the segment to age

**Cause.** Only closed segments are repaired. When a reader met damage in an open one, nothing made its writer move on, for up to an hour.
**Fix.** The node stops trusting its open ledgers, as after a restart, so that writers roll over and repair can begin.
**Test.** Seeds 264, 863 and 1289 of the simulation never ended their repair.
**Why it was missed.** The damage was not counted as a short segment until this release, so no test waited for its repair.

## A start of all nodes followed two wrong clocks

This was found in the new clock, before it was released. Two voters' clocks were six hours fast for the few seconds in which all nodes restarted.
The third was right, and agreed with the time that all three remembered, but the start took the median and published 10,800 empty windows.
One clock that says that the outage was brief now outweighs a majority that says that it was long. Always taking the earliest clock
would have been simpler, but then a single slow clock would hold back every start. `ClockScenariosTest` tests it.

## The journal acknowledged entries that it had not synced

**Cause.** BookKeeper's journal takes all the groups of entries that await a sync, syncs the file of the last group, and acknowledges them in order.
If the journal has moved to a new file in the meantime, the full file is synced only when its last group has its turn, so the groups before that one
are acknowledged too early. A power cut or a failed sync just then loses them. Slow disks make it likely, and 0.2 had the same journal.
**Fix.** `FailStopJournal` syncs the full file before anything goes into the next. That is one more sync for each file.
**Test.** `FailStopJournalTest` stalls the syncs across a change of file, and cuts the power at the first acknowledgement.
**Why it was missed.** The tests' disks failed, but were never slow, so groups from two files seldom waited together.

## A small store's journal wrote zeros over a large entry

**Cause.** BookKeeper extends a journal file in steps, by writing a sector of zeros at the end of the step, and takes one step for each entry at most.
On a disk or under a cap of less than 256 MB we had made the step shorter than the largest entry. The steps then fell behind, and the zeros landed inside an entry
that was then acknowledged. A crash before the next checkpoint lost it, on every copy alike.
**Fix.** The step is always as long as the largest entry. The hole that this leaves at the end of a small file is not counted as stored.
**Test.** `LargeEntriesTest`.
**Why it was missed.** No test of the store had an entry of more than 200 KB.

## A voter took a log with half a header for damage

**Cause.** A write that failed in the middle of a new log's header left a file that ZooKeeper cannot read. The voter counted its files as damaged, and
if two voters did so at once, the cluster waited for an operator.
**Fix.** Such a log holds no write, and is deleted like an empty one.
**Test.** `DatabaseTest.aLogWhoseHeaderIsCutShortWasNeverFinished`.
**Why it was missed.** The tests tore records, but not the header.

## A writer that failed between two chunks of a large result stopped the publisher's node

This was found in review, before the overflow log was released.

**Cause.** A side log replaces a failed writer whenever no append is under way. Between two chunks none is, so the next chunk could find no writer, and the exception ended the process.
**Fix.** Each chunk first checks that the log is open. If it is not, the result is stored again from its start.
**Test.** `OverflowTest`, which lets the timer come between any two tasks.
**Why it was missed.** The gap is one turn of the loop. The simulation crashed the publisher between chunks, but never failed only its writer.

## With a retention of "forever", a full table of sessions never had room again

**Cause.** A session expired 15 minutes and the retention after its last batch, and so never if events were kept for ever. Each start of a Java client begins a session.
Once a group's table was full, whether from restarts or from one flood, every sender that started was refused for good. With a retention of a month it was refused for a month.
**Fix.** At most a day of the retention counts. That is safe now that an expired session leaves a tombstone.
**Test.** `SessionsTest.aFullTableHasRoomAgainAfterADayThoughEventsAreKeptForEver`.
**Why it was missed.** Every test that filled the table used a retention of an hour or less.

## One stray time in each batch used up a group's memory on paper

This was found in review, before admission was released.

**Cause.** A batch with one event from the far future spans the next window, and was charged there for the worst that it could add. Its entry was shown only to the windows that had events.
So the next window's recorder waited for those events for ever, and measuring could not lower the charge. On a heap of 512 MB a sender of 500 merchants got 429.
**Fix.** Every recorder is shown every entry, and decides by the same test as admission whether a batch concerns it.
**Test.** `AdmissionTest.aStrayTimeInEachBatchLeavesNoChargeBehind`.
**Why it was missed.** The tests of the charge demanded that it is never too low. Only the reference load, whose clocks are right, showed that it is not too high.
## A flood of large batches kept other senders waiting

An outside reviewer sent batches of 50,000 redated events over 100 connections to each node, again and again. Each connection could have 256 of them
unanswered, and each receipt took an object for every event, which no limit counted. Nothing was lost, but an ordinary sender waited for seconds.

A connection may now have only 50,000 events unanswered, refused events count for a while longer, and a receipt keeps its list in two arrays.
In one run each, with three nodes and the flood on twelve cores, the longest wait fell from 3.2 s to 1.5 s. On four cores the flood is simply more than the nodes
can take, and the ordinary sender still waited 11 s, or 3.2 s in one run after [listeners began to accept faster](#after-a-power-cut-many-clients-could-not-get-back-in).
[Fair shares](#one-sender-could-hold-up-all-others) came later. We also tried one read from each connection in turn,
which gave 3.6 and 7.8 s on four cores. We left it out, because thousands of clients that catch up after an outage would all be in the middle of a batch at once,
and would fill the buffer for arriving requests. `BinaryTest` tests the limit. No earlier test sent large batches on many connections.

## Repair counted a copy that was not yet synced

**Cause.** A bookie serves an entry from the moment that it takes it. If a slow disk made a fetch time out, repair read those entries back at its next try and
called the copy whole. The node then took another member's place in the manifest, or reported no short segments, while a power cut could still take the copy.
**Fix.** Repair counts what it reads of a ledger only when the journal has synced all of it.
**Test.** `StorageScenariosTest.aNodeTakesAMembersPlaceOnlyOnceItsCopyIsSynced` failed in two of its ten seeds before the fix. A random seed found the bug.
**Why it was missed.** No test with real bookies slowed a disk during repair, and a test there cannot see what is synced. In the simulation it takes a slow disk
on the very node that replaces a member, which the usual 2,000 seeds had not met.
## Takeovers that kept failing filled the healthy disks

**Cause.** Each try makes a ledger, which is two files on every member that takes its marker. A ledger above the open segment could never be
deleted, since a slow takeover might still record it. With two disks full for days, the third would have run out of space or inodes.
**Fix.** A node that holds many such ledgers bars the older ones in the manifest, with the number that already barred old roll-overs. Takeovers now
heed that number too. Deleting a barred ledger does not end the node's trust in the open one, which a recovery may need.
**Test.** `SpaceTest.takeoversThatKeepFailingLeaveFewLedgersBehind`.
**Why it was missed.** No test lets an outage last for more than a few minutes, or counts files.

## A large part could not go round a cut link, and was awaited from a dead node

Both were found in review, before parts were sent in slices in any release.

**Cause.** A node that relays a request asked the owner for an ordinary reply only, and said nothing if the part was too large for one. Nor does a standby send large parts.
So while one link was cut, every window with such a part was partial. And while the root fetched a large part, it asked nobody else for those groups, even
after their logs had moved. If the owner died just then, the result came 10.5 s after its window.
**Fix.** A relay that stands for one owner reports the size, and passes the large part on when the root asks for it. The root gives a large fetch up when one of its groups has a new owner.
**Test.** `MemoryScenariosTest.aLargePartGoesRoundACutLink` and `aLargePartIsNotAwaitedFromANodeThatHasLostItsLog`.
**Why it was missed.** The random runs have every fault but only small parts, and the scenarios with large parts crashed only the publisher.

## After a power cut, many clients could not get back in

On five 4-core VMs at the reference load with TLS, all groups served again 24 s after a power cut of all nodes. But 42% of the clients stayed out for
another minute, and dropped events that had no receipt. Netty accepts one connection in each round of its event loop. On a busy node the kernel's queue filled with
4,097 callers, each of which had given up by the time it was accepted, and each still cost a TLS handshake.

A listener now accepts up to 256 connections in a round. Raising Netty's `MAX_MESSAGES_PER_READ` alone, which we tried first, changed nothing.
`EventLoopsTest` tests it: 100 waiting callers took 100 rounds before. Version 0.2.0 has the same code. The local tests have too few clients to fill the queue,
and the earlier runs on real machines blamed slow recoveries on cold code alone.
## A start brought deleted ledgers back, at four syncs each

**Cause.** A start replayed every record in the journal's files, also those that a checkpoint had long covered. Each ledger among them cost four syncs and
held a descriptor until the end, even if it had been deleted. 5,000 such ledgers took 8 s. While takeovers fail, one journal file can collect about 60,000,
and a node with fewer descriptors than that could not have opened its store again.
**Fix.** The replay first reads the headers to find the last checkpoint, and then takes only the records after it.
**Test.** `JournalReplayTest`.
**Why it was missed.** The tests of the store had three ledgers at most, and deleted none.

## A deposed owner refused a true retry

This came with the digests, and was found before their release by one seed in 300,000 (31099445). A paused owner woke up without knowing that it had been replaced,
and took other events under a number that its successor had already saved. That entry could never become durable. But when an ingest node asked whether the
true batch was saved, which it does if the batch names a retired region, the owner answered 409 from memory. Nothing was lost or counted twice.

The owner already proved that it still owns the log before it answered "not saved". It now does so before a refusal too. `RetryScenariosTest` tests it.

## Very late retries counted twice

**Cause.** A group forgot an OpenTelemetry export after six minutes, and kept nothing of it. It also ignored the time of a batch without a stamp if that time was
absurd, so once the session's tombstone was gone nothing was left of that batch either.

**Fix.** Whatever a group forgets leaves a bound on its source's times, and nothing is forgotten before its time has passed ([the options](../superseded/otlp-retries.md#retries-that-are-older-than-the-table)).

**Tests.** `SessionsTest.anExportIsNeverTakenTwiceAndItsSourceGoesOn` and `aBatchWithNoStampIsNeverTakenTwiceWhateverItsTimes`.

**Why the checks missed it.** They did not. Both cases were known, documented as limits, and asserted as such by the tests.
## Every node that was read called the publisher

**Cause.** Before a node answers `latest`, it has the publisher prove that it still is the publisher. News of results went through a tree of relays, but this question
went straight to the publisher, whose connections therefore grew with the number of nodes that had readers. No answer was wrong. Version 0.2.0 does the same.
**Fix.** A node asks its relay, which adds the question to its own next round of confirmation. Each round begins after the question arrived, so the proof is still newer than the reader's request.
If the relay fails, the node asks through another node and directly in turn, as before.
**Test.** `CrowdScenariosTest.whenEveryNodeIsReadFewAskThePublisherAndNoneIsBehind`. It also fails if a relay answers from what it already knows.
**Why it was missed.** The test of the busiest node had a few readers that picked nodes at random, and with its seed they picked few enough.

## A batch that could never fit got 429, and advice that counted twice

**Cause.** A group answered 429 to a batch that needed more than its allowance, and told the sender to send smaller ones. But the batch's other groups
had saved their parts, and smaller batches have new numbers, so those parts counted again.
**Fix.** The node that takes a batch of several parts checks each against its owner's limit before it sends any. Before it answers 413 it withdraws the batch,
since another try may have reached, or may yet reach, an owner with more memory. Judging by the ingest node's own heap would have been simpler, but owners can be
much smaller or larger than it. Taking the batch on credit would have broken the bound on a replay.
**Test.** `LargeBatchScenariosTest`.
**Why it was missed.** The endless 429 was known and written down as a limit. No test followed the advice in a refusal's text.
## The publisher's parts had no bound of their own

**Cause.** Each reply was limited, but not their sum. Behind one window that waited for a dead group, seven more could each collect 40 MB of parts, and more while
an early merge was running. The merged root of one window could be as large as all its parts. A relay allowed each waiting window as much as the next one.
**Fix.** `FoldLimits` divides the publisher's share of the heap. A part that does not fit stays with its owner until its window is next, and a root that is too large by itself
keeps only the histograms of its largest regions ([the reasons](../decisions/ingest/heap-shares.md#the-root-of-a-fold)).
**Test.** `GatheringTest`.
**Why it was missed.** The simulation checks what the groups reserve, but nothing looked at what the publisher holds, and all its nodes share one large real heap.
## Below a quarter of the disk reserve, the cluster could not make room

**Cause.** There a storage node refused every write. But events expire by the time for which their log has been served, and a log is served only once
its owner has written a marker and a seal. So nothing expired, and only added space helped.
**Fix.** Below that quarter a node still takes entries that are small beside what is left, and the entries that a takeover writes back. It stores
each of those once, however often the takeover is tried. Owners put off a checkpoint of their sessions if it could be refused, since it would hold up the seals behind them.
That fix had two faults of its own, which showed when the test's disks were made smaller. It put off every checkpoint, and so never trimmed
events that lay in one segment with the last. And while a large result was refused, its writer sent all later entries again twenty
times a second, and the disks stored them each time until nothing was left. A writer now sends again only what has failed.
**Test.** `SpentReserveIT` leaves 5 MB of a 30 MB reserve on all three nodes, cuts their power, and frees nothing. `CheckpointTest` covers the checkpoints.
**Why it was missed.** Every test of full disks ended by deleting the file that had filled them.

## A failed sync of the journal and a later power cut looked like damage

**Cause.** After a failed sync, Linux keeps the pages readable but calls them clean. The next start synced the journal, which wrote nothing, and copied
its last records into the ledgers' files. If the power then failed before those were indexed, the third start found bytes in a ledger's file that the journal
could not account for. That is its proof of a damaged index. On two nodes at once, a log would have waited for an operator.
**Fix.** The replay first writes the records that are not known to be synced over themselves, and syncs them.
**Test.** `SkippedSyncTest` cuts the power at each sync of that replay in turn.
**Why it was missed.** `FaultyDisk` dropped the pages of a failed sync at once. It now has a fault that keeps them readable until the power is cut.

## One sender could hold up all others

**Cause.** Every queue was bounded, but took whoever came first, which a flood always does. And a node took in 80 MB of batches, which was over a second of work on busy cores.
**Fix.** Each token and source gets [a fair share](../decisions/ingest/fair-shares.md) of each queue, a node works on only a fraction of a second of batches, and a token can have a rate limit.
**Tests.** `FairnessScenariosTest`, `InFlightTest`, `RateLimitTest` and `TokenLimitsIT`.
**Why it was missed.** The tests of overload had senders that were all alike, and asked only that results stay right and fresh.

## The heap's shares did not add up on small heaps

**Cause.** Several limits had a minimum that took no notice of its share: two of the largest bodies for each of three buffers, two parsers, two replays, and a fifth of the heap for each of two folds.
**Fix.** The largest body and the folds now follow from their shares, connections give way to the first replays, and a node refuses a heap under 105 MB. The publisher's minimums remain.
My first fix left a 300 MB heap one replay, and `HostileCallersIT` failed: a reader's next replay came before the last had given its place back.
**Test.** `HeapSharesTest` adds up the limits that the port really gets, for every heap.
**Why it was missed.** The percentages were added up by hand, and the minimums were in other classes.

## A token that filled a group's memory left the others almost nothing

**Cause.** Senders were compared by their worst-case charges, so an ordinary token counted as heavy after 1,650 events.
**Fix.** They are compared by [an estimate of what they really add](../decisions/ingest/fair-shares.md#a-groups-memory), and each token is kept what it needed in the last window.
**Test.** `AdmissionTest.aTokenThatKeepsTheGroupFullLeavesAnotherItsPart`.
**Why it was missed.** The test of that rule let the modest token send only 1,250 events, and sealed no window.

## Small nodes refused a light load for memory that they did not use

**Cause.** A counter table with 2,700 short names was charged twice what it held. Around a takeover a group has three windows, and their tables alone filled a small node's allowance.
**Fix.** A table is charged what it holds, and saves up for its next leap only shortly before it.
**Tests.** `ReservedBytesTest` and `AdmissionTest.aSmallNodeHoldsThreeWindowsOfALightLoad`.
**Why it was missed.** The tests of the charge demanded only that it is never too low, and those of the reference load had at most two windows.

## A node shook hands with callers that had left

Under overload, a node with TLS reached each caller only after it had given up, so clients reconnected for good. [The entry](../decisions/ingest/reconnect-storm.md) has the cause and the figures.
The checks missed it because the simulation has no handshakes, and the end-to-end tests have too few clients to fill a queue. `HandshakesTest` and
`SecuredApiTest.aCallerThatGaveUpWhileTheNodeWasBusyCostsNoHandshake` now test the order and the skipping. No test runs the storm itself.
## The Kafka bridge stopped on a batch that was too large

**Cause.** It knew only refusals of a region, and took any other for the end. After a restart it found the same plan, and stopped again. On a small node even its withdrawal was too large a body.
**Fix.** It withdraws the batch, in slices if it must, and plans the first half of what is not saved. What another try had saved stays marked beyond that plan's end.
**Tests.** `KafkaBridgeIT.aBatchThatIsTooLargeForTheNodesIsSavedOnceInHalves` and `LaneTest.aPlanThatIsTooLargeIsHalvedAndEachRecordIsSavedOnce`.
**Why it was missed.** The bridge's batches fitted every node until the limits began to follow the heap, and its tests have short names.

## The Java client gave up a large batch that had first been told to wait

**Cause.** It halved a batch only if 413 answered its first try, and otherwise counted the events as unknown. But batches are largest under overload, when the first try often gets 429.
**Fix.** It halves after any try. That is safe, because a node withdraws a batch before it answers 413.
**Test.** `SenderTest.aBatchThatIsTooLargeIsHalvedEvenIfItWasFirstToldToWait`.
**Why it was missed.** The test of halving had no other fault, and the random faults have no 413.

## One sender could stop all results for a minute

**Cause.** A group took backpressure on four punctual sources for an outage of its own, and added such outages up. So a sender with five source names only had to fill its own share of a queue.
On a local cluster no result came for 59 s, although no other sender was refused.
**Fix.** Only a takeover or a single pause of over 750 ms lets a window wait for more than 3 s beyond its grace. The same attack still delays each result by that much, and on three saturated cores it delayed one by 6.4 s. The price is that a long overload redates events sooner.
**Test.** `SealPolicyTest`.
**Why it was missed.** The scenarios had senders that stretch a real outage, but none that makes one.

## A node without logs took them all when every disk stalled

**Cause.** A standby sets an owner's stall against its own, and one without logs has none. Among five machines, the voters' leader is such a node. In the simulation, a stall of all disks for 3 s cost 34 takeovers,
and slow syncs for 30 s cost 38 to 73, with partial results.
**Fix.** Such a standby goes by the log that is best off, if it hears at least two owners. (The first fix went by each owner's worst log, and so kept the node from helping owners that all had troubles of their own.)
**Test.** `FailoverScenariosTest.aNodeWithoutLogsTakesNoneWhenAllDisksStall`.
**Why it was missed.** In the scenarios with a shared fault, every node had logs.

## An owner that hung in its recovery kept the log for good

**Cause.** A late thread counted as a stall only once the log was served. Heartbeats come from another thread, so the owner looked well, and every result was partial.
**Fix.** In a recovery it counts too, beyond the 12 s for which trouble is remembered.
**Test.** `FailoverScenariosTest.anOwnerThatHangsInItsRecoveryLosesItsLogInTheEnd`.
**Why it was missed.** The scenario of a hanging thread began with a log that was served.

## A backlog of windows could grow faster than it was worked off

- **Symptom:** in simulated clusters with 200 ms windows, on machines where work takes time, results fell ever further behind after the faults had ended.
- **Cause:** a group keeps 32 sealed parts, and makes older ones again from its log. Each was made by a search and a scan of its own. After a late close
  many windows share the same entries, so every part read them all again.
- **Why the checks missed it:** reading and folding took no time in the simulation.
- **Fix:** the windows that wait are made in one pass while they are small, and a scan for a few windows reads ahead only a little.
- **What remains:** with folds at 4 ms whatever the window's length, seed 847 still never catches up. Eight of 2,000 seeds failed so before.
  That overstates the gain: the simulation charges one fold for each task, and the pass is one task. The saved reads are real, but no fold is saved.
  The parts that are made along the way, at most a quarter of a group's allowance, are in no memory account until their turn in the queue.

## Below a quarter of the reserve, one unpublished result could keep all events from expiring

- **Symptom:** `SpentReserveIT` failed on a busy machine. The results log waited for good, and so did every trim.
- **Cause:** the disks took only entries under a thousandth of the free space, which a result with a hundred merchants is not. Events age only from
  their window's publication, so the space never came back.
- **Why the checks missed it:** on a quiet machine, the last window with events happened to be published before the test filled the disks.
- **Fix:** an entry may take a 32nd of what is left. Checkpoints, which recur, keep their smaller share.
## An owner that could not serve had a batch withdrawn

**Cause.** A small node that was still waiting for memory to replay a log told its limit all the same. A batch beyond it was withdrawn, and the withdrawal waited until the larger owner was back, which could have taken the batch.
By then the sender had tried again, so it got 409 and never the 413. Nothing acknowledged was lost, but the Java client would have given those events up as unknown.
**Fix.** An owner tells its limit only once it serves. A sender whose 413 is lost on the way still gets 409 for its retry, and must ask for the withdrawal's answer to learn that nothing is saved.
**Test.** `MemoryScenariosTest.anOwnerThatWaitsForMemoryHasNoBatchWithdrawnAsTooLarge`. One seed of another scenario found it.
**Why it was missed.** The scenarios of large batches have owners that serve.
