# New seeds before the release of 0.3.0

Status: a measurement. Five had late results: two from open bugs, and three because the check is stricter than the rules.

We ran the 22,000 seeds from 9000000 to 9021999 at commit `fbe6aba1`, on processors that other work shared. Five failed, each in the check of progress after the faults had ended. None gave a wrong answer or lost data.
We traced each by printing why every window was sealed when it was. A later change to the server may give these seeds other stories.

| Seed | What it showed | Verdict |
|---|---|---|
| 9004773 | Results were 4.3 s late until 42 s after an outage of 10.4 s. | The check is stricter than the rules. |
| 9010291 | Results were 2.9 s late until 19 s after the faults. | Likewise. |
| 9015091 | The cluster's time was 5.2 s behind, although all clocks were right. | [A bug](../bugs/0.4/time/paused-voter-sets-time-back.md), which is open. |
| 9018013 | Results were 2.4 s late until 23 s after the faults. | The check is stricter than the rules. |
| 9021387 | A sender whose clock was 0.9 s slow became punctual at a seal of five windows, and delayed results until 40 s after the faults. | [A bug](../bugs/0.4/windows/late-sender-passes-for-punctual.md), which is open. |

Seed 1462, which failed at `febfd083`, showed the same bug as the last.

## Where the check is stricter than the rules

The three seeds have one story. A sender's clock is slow by 2 to 4 s. All machines are suspended, which leaves the cluster's time behind too, so the sender meets a seal that is on time and rightly counts as punctual.
Then comes an outage, and the cluster's time is put right. From then on the sender's events are late, which no group can tell from a backlog. So windows wait for it, for up to four times the outage, and results are prompt afterwards.

P36 allows that wait, the results were on time within the 90 s of P59, and `LateSenderScenariosTest.itsEventsPassForABacklogOnlyWhileSendersMayBeCatchingUp` demands it.
In seed 9004773 windows were held for 3.8 s beyond their grace. That is more than the 3 s of P37, which we read as applying only once the time for catching up is over.

`Simulation.awaitResult` excuses only the 4.5 s after a takeover. We have not loosened it. An excuse for every wait that a group itself thinks justified would have hidden the bug of seed 1462.
A check that is as strict would have to work out from the log which senders have really met a grace, and excuse a wait only for those. Until then, about one new seed in several thousand will fail in this way.
