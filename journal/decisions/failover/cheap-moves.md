# A move costs its senders little, and goes where there is room

Status: in force, but [the probes have gone](knowing-the-backlog.md). Any node can earn a group's whole credit, and a late node's logs go to the roomiest nodes on the ring. [Heirs have a bound again](late-heirs.md).

## The problem

[On forty machines](../../measurements/where-the-time-goes.md), a group that had moved shortly before a close came 2.5 to 4.8 s late, and a few machines stayed 20 s behind beside idle ones.
A run on ten machines showed the second in its logs. One node had its parts after 4.9, 7.8 and 7.6 s and kept its seven groups, because two others already had a limit. When standbys at last took five of its logs, three went to one machine, which was then 13 s late.

## The senders waited for credit

We first suspected the clients' pauses and the closing rule's wait after trouble. By our reading neither costs much: a forwarded batch needs no pause, and a window closes as soon as its watermarks are in. They were left alone.

The cause was [the division of credit](late-owners.md#trouble-makes-no-extra-traffic). Among forty nodes, each but the owner had a twentieth of a group's credit, or at most 500 KB. That assumed that senders spread out, but they do not. After a move all are at the former owner, and after a silence Java's all go to the first standby.
At 112 M events a second a group needs 10.5 MB of credit each second. With receipts of 150 ms, 500 KB carries a third of that.

| Option | Verdict |
|---|---|
| Full credit for the former owner and the first standby | It names two cases, and misses a load balancer that sends all to a third node. Not built. |
| Hints at once, and not once a second | It shortens the wait, but puts 390 handshakes into the close. Not built. |
| **The division sets only where a limit begins, and its floor** | Chosen. As in TCP, prompt answers raise a limit to twice what is used, and it begins again after three idle seconds. A former owner keeps what it has. |

In the simulation, with forty nodes, 440,000 events a second in one group, entries that take 100 ms and a move 2 s before the close, the result came after **6.9 s before, and 0.24 s now**. Those senders never follow a hint, so real ones would have waited less.
Our first try of that scenario had quick entries and 300,000 events, and passed either way (108 and 64 ms). The second also slowed the heir's fence and replay, which then took 3.7 s, and measured that instead.

## Shedding lost four rules

[The cascade](late-owners.md#forty-machines-a-cascade) had two causes: moves were dear, and all went to four partners. The rules against it also kept work on machines that were behind.
Now a node whose batches wait also asks the six ready nodes with the fewest logs. It is late if any two are prompt, and each log goes to the taker with the fewest.

| Rule | Now |
|---|---|
| Only an eighth of the nodes have a limit | Gone. Lateness is relative, so not all can be late. |
| An heir takes one log beyond its share | Gone. The emptiest taker goes first. |
| A node that has gained logs is not late for 12 s | Gone. It held back exactly the machine that a takeover had filled. |
| Probes of a window's first quarter count half | Gone. Two slow machines of eight shed 1.3 s sooner without it. With it, their first result took 3.1 s. |
| Late parts move logs only after the result | It stays. |

The scenario of forty rough machines made 16 moves, of 30 that it allows. In a new one, eight neighbours of 24 fall to a quarter of their speed.

- **A trial against partners alone was wrong.** A slow node that was 80% full earned a third log, since its partners were as slow, and that result took 2.1 s. A node without logs may have no partners, and passed unseen. Trials now include the roomiest nodes.
- **Takers with probes of up to 62 ms,** in place of 30, made clusters that were all overloaded move 15 to 19 logs. Dropped.

Three more changes came from later runs:

- **A probe counts while it is under way.** On a node with twice the load that it can carry, each probe takes twice as long as the last, and six seeds shed only after 2.9 to 4.9 s. The scenario's own seed now sheds after 2.55 s, and had failed its 3 s.
- **A late node earns a log back after two good windows in a row.** One that was 60% full passed once in thirteen by luck.
- **Further machines stand in for partners with a limit.** On ten real machines, two of a dead owner's four partners had one. The others took four logs each, and the result 3.7 s. Such a stand-in has no copy of the log, and what that costs was not measured.

## Probation is the limit

A node that loses a log now has a limit of none, with the limit's pause and trial. The check of its links and of its share of a processor moved there, with one trial of speed where there were three. The pause can now double to 13 minutes, and not only to 96 s.
Announcing that limit made the plan even out after every needless takeover, which a scenario forbids. So it is announced only if the node's probes were slow.

An owner's lag was its silence plus its stall, so a late heartbeat made a stall seem longer, and a rule took one heartbeat off again in long backlogs. It is now the greater of the two, and that rule is gone. The stall must still count one heartbeat more, for the age of its report: without that, four runs of a hung publisher missed their limits by up to 0.6 s.

## Reports of refusals

A node told a group of every sender that it had lately refused, at each tick in which it had refused one more. On ten overloaded machines that took 0.08 cores of the mean server's group threads. It now sends only what is new. The gain was not measured.

## On real processes

Four one-core nodes had 3 M events a second from 1,500 sources, and one owner ran for a share of each 100 ms. Each row is one run on a busy host, with checked answers and nothing redated. The builds also differ in other work, so the rows show no gain of this change by itself.

| Build | Share | Results, s |
|---|--:|---|
| Before | 0.35 | 2.02, 0.62, 0.47, 0.42 |
| The first version of this | 0.5 | 0.99, 0.90, 0.84, 0.89 |
| This | 0.7 | 0.44, 0.41, 0.56 |
| This | 0.35 | 1.15, 0.69, 0.37 |
| This | 0.2 | 0.72, 0.52, 0.58 |
| This | 0.1 | 0.49, 0.47, 0.54 |

Those runs came before the last three changes to shedding above. In the first, the slow node kept up until the close, which needs about three times as long on a third of a core. It then fell silent, and standbys took its logs.
Five such nodes at 5 M events a second could not be measured, since the senders had only three cores and fell 29 s behind.

## What is left

- Standbys still take a live owner's logs after 400 ms of silence, whatever their own load. Such an heir now sheds again if it is late.
- A node that is slow but keeps up between closes shows that only at a close.
- The plan may move a log just as a window ends, if the last result was nearly a window late. With windows of one second, one rolling restart of 1,500 had a result after 1.55 s for that.
- A late node gives up half of its logs, even if one would do. Two scenarios demand half.
- The publisher's machine has as many groups as any other.
- Hot groups that have parted may still see one move, when their old owner earns a light log back.

## Two rules that were shown only by luck

On one commit `FailoverRulesTest` found two rules needless, and on a later one needed, by other random draws.

- Without "nor while a group's thread hangs", a hung node takes logs back and loses them again: 10 moves instead of 4. That made a result too late with only one seed of four. The scenario now also counts the moves, and fails without the rule with all four.
- The scenario of "a log that made its last owner late stays" had one seed. Seeds 10 to 13 all pass with the rule and fail without it today. It now runs 10 and 11.

A third was "a node takes no log back until it is fast". In its scenario the node's tasks also wait up to 5 ms, so the probes alone can keep the logs away. A new scenario has a node with a tenth of a processor whose probes are quick, and fails without the rule. The old one stays.

## A very slow node was taken for one that had only paused

`aMachineThatStaysSlowIsTriedEverMoreSeldom` counted six offers where it allows five. The machine, ten times too slow, lost all its logs 1.5 s into its first stall. One stall looks like a pause, and a node that has only paused gets its whole share back at once. So it was offered three logs where one was meant.
Its next probe was slow too. A node now counts as late if that second stall comes within three seconds of the loss, and the first trial is one log.

## A slow link was found only by luck

In `aSlowLinkCostsANodeItsLogs...` all of a node's round trips take 0 to 400 ms, 200 on average. The node shed two of four logs and then no more. A probe counted the least of eight round trips (two for each partner), which averaged about 75 ms, and 125 ms is late. So each cut needed a run of bad luck.
Now, if no link is quick and the middle one takes 125 ms or more, a probe counts the middle one. With seeds 3 to 5 the node gives up all its logs within 5 to 7 s, and the worst result takes 465 ms (seed 3: 624 ms before, 281 after).
A smoothed round trip for each partner would be simpler, but would change every probe, and there was no time to test that.
