# A small sender that surges while it is missing

Status: partly overturned. The rule of 1% stays. [A review](../../reviews/review-of-form-6-and-late-owners.md#the-argument-about-senders) found three of the four cases merely costly, and [they mark windows now](late-senders-and-backlogs.md).

## The problem

A sender with watermarks and under 1% of the recent events marks nothing while it is missing. If it surges meanwhile, the window is short and unmarked. The terms called that a choice, and likewise two cases of senders without watermarks.
We looked for a rule from facts that marks these windows, and leaves a healthy cluster of 100,000 senders unmarked. All of this is reasoning, and nothing was built or measured.

## The rules that we considered

| Rule | Outcome |
|---|---|
| Any missing sender marks | If each of N senders dies without a word once in a time T, a share 1 - exp(-60 s × N / T) of the windows is marked. For a month that is 13% at 6,000 senders and 90% at 100,000. For a day it is 98% at 6,000. |
| Also mark if over 1% of the *senders* are missing | It closes the case below 100 senders, and costs little at 6,000. But the field is promised to go by the senders' events: among five senders, a tiny one that dies would mark a minute. It is the best candidate if that promise changes. A reader can apply it today, with `sources.behind` and `sources.reporting`. |
| Mark if a sender is missing and the total has fallen, since the traffic may have moved to it | Some sender is always missing, so it marks each fall of the traffic. And a surge may be new traffic. |
| Weigh a sender by its largest window ever | It misses a standby's first takeover, and a job that was large once marks a minute whenever it dies. |
| Excuse only a sender whose connection was closed | A machine that loses power closes nothing, and a proxy closes the connection of a sender that lives. |
| Extrapolate from the rate in a late sender's last batch | That is the estimate of [the old rule](../../superseded/cut-short-by-one-rule.md), and shows only a surge that has begun to arrive. |
| Each batch states how many events wait behind it | **It would help,** for a sender that is heard over a slow link. It is a fact, and marks no complete window that is not marked now. It needs a field in the batch, the log and three clients, and is not built. It does nothing for a sender that is cut off. |

The term claimed too much in one respect. A sender weighs at least what has arrived from it since the last seal, so a late one marks once over 1% of a window's events have come from it. `SenderProgressTest` has that case.

## Senders without watermarks

| Rule | Outcome |
|---|---|
| A sender that was late for the last window does not affirm this one | It is right while the lateness lasts, and wrong for each backlog or backfill. That is a guess about habits, which [we removed](cut-short-from-facts.md). Ranges list the short window as soon as the events arrive. |
| A missing sequence number leaves its windows unaffirmed | Without watermarks a sender may use any numbers, such as times. All its windows would be marked. |

The limits of one and eleven minutes for a silent sender stay too. Any finite limit has such a pair of runs, and without one a single dead sender marks for ever.
