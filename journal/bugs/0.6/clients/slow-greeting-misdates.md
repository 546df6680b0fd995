# On a wrong clock, one slow greeting misdated the first seconds of events

Status: fixed in 0.6. Python and Node ask for up to two more greetings before they date events by the middle of a slow one.

[The account of one-sided delays](../../terms/one-sided-delay-misdates.md) argued that no fix exists. That holds while every answer is slow. But its own failing test had only the first greeting slow, as from a node that is busy or has just started.
The client then dated events by that greeting for at least two seconds, although a second one would have been quick. This fits the dates that were 250 to 410 ms late in four recorded runs, but those runs did not keep their greetings.

The client asks again if the round trip took over 200 ms, and neither the host's clock nor an earlier offset fits it. On a link that is always so slow, a host with a wrong clock pays two more connections at its start.
Asking again after every slow greeting was rejected: it would triple the connections of hosts with right clocks, just when a node is overloaded.

`ClientRulesIT.onAWrongClockNoEventIsDatedByOneSlowGreeting` shows it.
