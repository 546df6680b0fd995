# The last outside checks of 0.5

Status: a review. Their recorded runs, what held, what was seen and not traced, and what was not tried.

Seven checks ran on real processes, on crowded processors, so they say little about bounds on time. Their repeated finds are in [the list of bugs](../bugs/list-at-0.5.md). This file keeps the rest.
Each ran before the final commit, and later commits took up some of the leads. "By reading" means that no run showed it.

## The core, after its last fixes

| Build | Machines | Faults | Events | Missing marks | Suspects | False marks | Clients' dates |
|---|---|--:|--:|---|---|---|---|
| a3d48293 | Three | 14 | 3.0 million | none | right | none in 12 cases | right |
| c4017063 with the change for three zones | Five in three zones | 10 | 2.2 million | none | right | none in 4 cases | 844 too early |
| 28b57e53 | Three | 12 | 1.6 million | none | right | none in 51 cases | right |

No event was lost. The checker's rule for false marks skips windows with anyone `behind`, and exporters were not run. Scripts found two false marks: [one for later batches](../bugs/0.6/windows/later-batch-marks-whole-windows.md), and [one for a refused sender](../bugs/0.6/windows/refused-leaver-marks-minute.md).
In three zones, two old disks lost nothing in 16 tries, and four losses of a zone were borne.

Seen, and not traced:

- A machine that lost its network delayed one result to 11.5 s, and in another run to 11.8 s, where 11 s are promised. The senders did not await answers.
- Around a power cut of all, Python clients on a clock 40 s slow dated those 844 events just over 250 ms early.

Other sightings and leads:

- Two clients whose `close()` timed out in an outage had 117 windows in a row marked, though they lacked almost nothing. Each further fault renewed the doubt, as the reference says.
- New senders whose first batch lay at an isolated node left two windows 5% and 12% short, and unmarked. That is [a known limit](../bugs/terms/new-senders-held-unseen.md#what-stays-open).
- After one unused number, a session stays `behind` in all later windows, and results wait for the grace. 6d380794 does the same.
- By reading, a late report of held batches can replace a newer one. And before an upgrade is finalized, senders without watermarks may still mark a minute of whole windows.

Not tried: three bad disks, resumed machines, packet loss before a zone dies, and a slow disk beside late probes.

## The core, before those fixes

Seven recorded runs at 13f8a2fc, on three to six machines, had 71 faults and 8.5 million events. Apart from one find with two old disks in three zones, they showed no lost or doubled event, failed bound, changed result or stale read. Five machines bore 22 of 22 losses of a zone.

Leads: 26 false marks fitted [a departed sender](../bugs/0.5/windows/departed-sender-marks-windows.md), but were not each traced. An idle client marked three whole windows while a node was down. After an overloaded start on a wrong clock, Python and Node dated events up to 1.2 s late.
One result took 11.4 s beside a full disk, and a crash of three nodes took 71 s. By reading, a client that closes in trouble may not send its last watermark.

Not tried: resumed machines, wrong clocks at nodes, TLS, drains, retention, and sessions that expire.

## The operator's tools

Five runs of random runbook steps from 0.4.0, three rolling upgrades, an upgrade from 0.3.0 and three chains of restores held. Two more chains were undecided.

Leads: while 0.4.0 still ran, four windows that were cut short left out a slow source, and 1,339 events of that check were misdated. Neither was traced. With windows of over an hour, `restore` blamed the retention, and by reading it took no lock; e6fe4b5d took up both.
By reading, an exporter of unknown size could mark more windows after a move in format 9.

Not tried: `migrate`, secured clusters, the installer and systemd, `give-up` with a real loss, backups with partial results, and summaries of over 3 MiB.

## Voters and drills

Drills of three and four nodes, call backs under TLS, new inner ports, uneven zones, and ten runs of `replace-voter` with kills lost and doubled nothing. The load was light, and most ran once.

Leads: beside a new voter with a blocked port, a follower of 0.4.0 was still out after 50 s, and in another run nobody led for 70 s.
In zones of 3, 1 and 1, killing both lone machines stopped receipts for the 12 s that they were down. That was not traced.

Not tried: drills under TLS or on the old ports after a rollout, two quick elections in a drill, and call backs among five voters.

## Clients and connectors

Through faults, 39,687 requests of nested spans, 223,934 events of nine clients and 27,149 records of two bridges were each saved once. So were 160,449 events after 17 minutes without answers, though only three of about 100 windows were marked then.

Leads: with refused regions and a crash of all, five and six whole windows were marked, and once 265 events were redated. That was not traced. After an overloaded start, exporters had nearly every window marked for 70 s.
Python 3.12.1 dropped all events, with a warning, if the first came after the main thread had ended. By reading, CSV refuses `1.5e+07`. `load --csv` with too few open files redated events and exited with 0; in the next check it exited with 2.

Not tried: Python's application servers, gevent and eventlet, the Spring filter, the dashboard, TLS, gRPC, real SDKs, and bridges of 0.4.0 beside new ones.

## Clients, after their fixes

Hung group threads, small nodes under queries and replays, refused batches, 33 ways to exit and 384 chains of spans held. After a step of Node's clocks, 1 of 1,500 events was misdated.

Small finds at 541b62fc:

- While Magpie is down, each block of a Python pool takes 10 s. Two copies of the Node package delayed an exit by 10 s. A Node listener from `prependOnceListener` lost an event, with a warning.
- A connection's rejected span that is exported between its requests drops the later ones, in 16 of 16 cases. A retry of such a span can replace its only request.
- A late inner span lends its merchant across one level only.
- By reading, one scan that gets no memory fails a whole query with 429.

Not tried: Python other than 3.11, a clock step under Python, summaries of several MiB, nodes that are only shards, TLS, and upgrades.

## Restores, and the last changes to the voters

At 28b57e53, one run each: restores held from a folder that was read-only, had another owner or came from 0.4.0, with partial results, with a shared hour and beside a backup. So did new ports, a quorum port that another program held, and Python's pools.

Small finds, not fixed: a restore that waits for a backup prints nothing. After `--skip-damaged`, part of the gap can be called `expired` where it is `lost`. With windows of two hours, `--skip-damaged` exits with 1 if an old file of summaries is missing.

Not tried: an idle cluster's own expiry, which takes 25 hours; new hosts for voters; and a leader without its port beside 0.4.0.

## The scripts of the bugs of 0.4.0

All 70 ran on the code of a81e6fff, but without d5b9465c. Of them, 65 no longer show their bug.

| Script | Outcome |
|---|---|
| [A caller's `tracestate`](../bugs/terms/caller-sets-sampled.md) | It shows. The bug is open. |
| Nested spans under a connection's span | It shows, since they count twice, [with a stated doubt](../superseded/pairing-by-proof.md). |
| The chart's [pause](../bugs/0.5/operations/chart-no-pause.md) and [dead pod](../bugs/0.5/operations/chart-rolls-past-dead-pod.md) | Both show on Kubernetes 1.34.3. The scripts run no hook, which is where the fixes are. |
| A query that hid `cut_short` | Undecided, since no result became partial. A copy with three copies of each log did not show it, in one run. |
