# An outside check of the promises, after the work on speed

Status: done. It found three bugs, which are fixed. Nobody from outside has tried the last two fixes, but their scripts no longer show them.

A tester who wrote none of the code held records of real clusters against the promises, from dfc29fdc to 52e845f2. No event with a receipt was lost or doubled, and no bound of a result, breakdown, series or objective failed.
[Forty machines](../measurements/forty-after-the-work-on-the-tail.md) also passed the project's own checks, at 150 M events a second.

## The finds

- [A label's finding left out dropped events](../bugs/0.7/answers/finding-omits-dropped-events.md).
- [A slow new node gave no logs to nodes of 0.6.0](../bugs/0.7/failover/no-taker-among-old-nodes.md).
- [A node never took its logs back while results were slow](../bugs/0.7/failover/limit-never-rises-beside-slow-results.md).

## The runs

| What | Faults | Verdict |
|---|--:|---|
| Three nodes, with spools | 12 | All kept |
| Five nodes, with the client libraries | 8 | The first find; all else kept |
| A spread of 256, with the libraries | 7 | All kept |
| Three nodes with TLS, and exporters | 6 | Undecided: one result took 7.7 s on crowded cores |
| Three nodes, beside a full run of the tests | 6 | Only bounds on time were missed, and the record was not whole |
| Views and verdicts against the replay, five runs. Two had groups away for over 30 s, and one an upgrade from 0.6.0 | | All kept |
| `scripts/tail --check`, eight nodes at 6 M/s | 4 | Right, with results after 0.66 to 1.70 s |
| `torture`, five nodes at 1.5 M/s | 2 | Passed |
| `bench`, and another `scripts/tail --check` | | No wrong answer, but the generator fell behind, so they do not count |

The tester's checker was written for 0.6.0, and four of its judges had to be adapted to what the manual now says. Nobody reviewed that. Wrong clocks, full disks and old disks were not tried, nor backups with late parts of views.

## Leads that are open

- In the run of `torture`, a cold cluster on shared cores saved less than was offered for 20 s after a partition. Receipts took up to 60 s, and 28% was redated. It was not compared with 0.6.0, or with the JIT left alone.
- A view that is removed and added again can lack some shards of the window around its removal for good. The answer lists them.
- By reading, an objective that is removed while a group is away never gets that group's part.
- A node sheds only to one that is under 85% busy. On full shared cores, one that ran a sixth of the time kept its logs for over 60 s.
- Once, a stuttering node logged nothing more about its state, and took no logs for 111 s. Its log was not kept, and four more runs did not show it.
- In the upgrade, two senders that broke their watermarks with 0.1 to 0.3% of the events kept every window marked for three minutes after the last fault.
