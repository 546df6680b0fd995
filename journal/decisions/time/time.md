# The cluster's time

Status: in force. A slow slew, or a leap after five minutes of unanimous clocks. It never goes back.

## The problem

In 0.2 the cluster's time jumped as soon as all voters' clocks agreed on another time. One bad time server does
exactly that. With all clocks six hours fast for three seconds, the groups sealed six hours of windows. When the clocks came
right, the time jumped back, and since a sealed window never reopens, no result came for six hours. `magpie status` said nothing.
The last sample of a dead voter also counted for ever, so the live voters could never again be unanimous about a new time.

## What was chosen

One poll of the voters, four times a second, decides everything, and nothing is carried from one poll to the next except how long the clocks
have agreed. [The architecture](../../../docs/design/fault-model.md#time) has the rules. None of the rejected options below was built; they were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| How do nodes agree while the clocks are wrong? | Each slews by itself. Errors then never shrink, since no clock is near enough to meet at. | Nodes follow the median of the times that the voters keep. |
| | Follow the latest time of any node. It is simpler, but one machine whose elapsed time runs fast would drag all with it. | |
| How is a measurement used? | Take the middle of the round trip. Nodes that follow each other then add up the errors of an asymmetric link. | A reply bounds the other's time from both sides, and a node moves only if it is outside those bounds. |
| How does a leap spread? | By the median, which would pull the first voter back. | A leap begins a new `Timeline`, and the newest wins. |
| What is a leap backwards? | Going back. All events would fall into one window for hours, with no result, and each takeover would replay all of it. | Half speed. Results go on, and six hours are made up in twelve. |
| What is a leap of years? | Store runs of empty windows as one entry. That gives up "window *i* is entry *i*", on which the proof of immutability rests. | More than 100,000 windows need an operator who names the number. |
| What does a start of all trust? | Go on from the remembered time, and treat the outage as a leap. Every real outage would then be followed by five minutes of misdated results. | The clocks, within limits that the remembered time sets. |
| | Keep the machine's uptime with the time, to see through a restart without a reboot. It helps in no power cut, and ties the data folder to one kernel. | |

The slew is one millisecond for each poll, which is 0.4% in a small cluster and 0.025% among 512 nodes. A fixed rate would have
needed steps of 16 ms there, and nodes are meant to seal within a few milliseconds of each other. In the simulation they stay within 8 ms
while slewing and at half speed (`ClockScenariosTest`, `LeapScenariosTest`). That was not measured on real machines.

A leap of 20 days on three local nodes, which shared three cores of an overloaded machine, published about 90 empty results a second and stored about 3 KB
for each on every node. Events were acknowledged meanwhile. So the limit of 100,000 windows stands for some 300 MB, and at that pace for 20 minutes without a fresh result. The first choice was
250,000. While the disks are full, a long backlog is published at only one result a window, so that it cannot use up their reserve.

Clocks that are more than ten seconds away draw no slew. Otherwise two clocks that are hours wrong would move the time by six minutes a day.

## What remains

- Elapsed time was trusted not to jump ahead. [It no longer is](../../bugs/0.4/voters/elapsed-time-jump.md).
- Voters that all restart take the time from any other node that has it. If that node was suspended just then, they start behind, though never before the
  time that they remember, and leap after five minutes. The simulation found this in one of 2,000 seeds.
- After all machines were suspended, as a laptop is, the time is behind for five minutes, unless an operator runs `magpie leap`.
- While the time is wrongly ahead, every event is redated, and if it is over 15 minutes ahead, a new [timed session](../../../docs/guide/sending.md#over-http) is refused as too old.

## The finer rules in 0.6

- A node that finds a gap of over a second in its elapsed time leaves it out until a quorum of voters has told it the time. Its groups wait a second for that.
  Then it closes windows late, and answers 503 to a batch whose window may or may not be open.
- Voters that were suspended take the time from any node that ran on, if most of their clocks agree with it. A node with an empty data folder gives nobody its time until it has joined.
- When most voters start and must trust their clocks, up to eight other machines are asked too, and the time starts no later than half of all clocks show.
  One clock that shows an outage of under five minutes outweighs a majority that shows a much longer one.

- After a restart of all or a leap, one voter's clock that is behind the time marks an empty window as `cut_short`, and for ten minutes every window is marked that has only redated events.
  One clock also marks it if the publisher has never yet heard all voters' clocks reach the time.
