# A rebalancing after a short outage kept results 40 s late for minutes

Status: fixed in 0.6. Each entry states for how long its owner still allowed senders to catch up, and the next owner goes on from there.

## How it showed

An outside stress test of 0.5.0 ran twelve senders without watermarks, and 4% of their events were up to 40 s old. After an outage of 15 s, results stayed up to 42 s late until 123 and 163 s after all nodes were ready. The promise is 90 s.

## The cause

A window may wait for five times the length of an outage. A new owner did not know what the last one had allowed, so it guessed: it took all the time since the oldest open window was due for one outage.
A log that was handed back while its window had waited for 40 s thus got 200 s more, although its owner had given receipts throughout. Each further move renewed that.

## The options

| Option | Verdict |
|---|---|
| Do not rebalance a group while it holds a window | Rejected. A crash in that time would still renew the wait, and a late owner is the one that should hand over. |
| Count only the log's last silence | Rejected by reasoning. After an outage of five minutes, logs are usually handed back while the backlog still arrives, and that backlog would be redated. |
| Find earlier outages in the gaps between the replayed entries | Rejected by reasoning. The replay begins at the oldest open window, which may have begun after the outage. |
| Log the allowance | Chosen. It takes one byte in an entry of a healthy group. |

The new owner adds five times its own gap to the logged time. A log in format 10 cannot state it, so the old guess applies there until the upgrade is finalized.

## The test

`OldEventsScenariosTest` stops all nodes for 15 s, and 35 s later restarts one after another. With the guess, results were still 27 to 34 s late 90 s after the outage, in four seeds of four. Now the last window before that time is 0.5 s late in each.

The first form of that test moved only one log, and passed with the bug in place. Why that log was not held was not traced. The test now moves every log.

## A rule that went with it

In 0.5.0 a node that had just restarted declined offered logs while results were late, since it would have waited for the senders afresh. That rule only corrected the guess.
With the logged allowance, its scenario in `StutterScenariosTest` passes without it, which `FailoverRulesTest` reported. So the rule is deleted, and the scenario stays. Until an upgrade is finalized, the guess still applies, so such a result can be later than in 0.5.0. That was not measured.

## What the full tests found

**The first entry after a pause stated too little.** The allowance was copied into the state before the owner looked for a pause. When all nodes woke after 40 s, an owner saved one batch and then lost its log.
The next owner saw a fresh entry that allowed nothing, and redated 30 s of backlog. `BacklogScenariosTest` and `WatermarkScenariosTest` showed it, but only after an unrelated change had shifted their random numbers.
Now each entry asks for the allowance at its own time, and time that the owner has not yet judged counts as an outage.

**An older fault showed the same way.** A takeover at 8.1 s after a window's end waited 3 s for silent senders, so the result took 11.13 s. The rule says that one try must do if the deadline is near,
but for senders without watermarks it never went below 3 s. It now goes down to a client's longest pause of 2 s. A sender without watermarks that pauses for longer at just that moment is redated, and its window is marked.
