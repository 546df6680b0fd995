# Late results that nobody has traced

Status: a measurement. Late results on full processors that nobody has explained.

These were noted between the releases 0.3.0 and 0.4.0. None lost data or gave a wrong answer.

Three runs were late for reasons that nobody has traced, and have no test. Each had four or five nodes on four cores:

- While one link lost its large packets, results took up to 17.1 s, where 11 s are promised. ([Record](../../audit/checks/2027-01-06-fifth.md).)
- With two slow clocks and a restart, in a cluster's first minute, a result took 11.3 s. ([Record](../../audit/checks/2027-01-06-fifth.md).)
- A torture failed because results were still 17 s late 90 s after a crash of all nodes. It resembles [the slow catch-up after a long outage](../bugs/open/long-outage-slow-catch-up.md). ([Record](../../audit/checks/2027-01-06-fifth-tortures.md).)

After a power cut of all nodes on full processors, results were on time again only after 105 to 154 s, where 90 s are promised. ([Record](../../audit/checks/2027-01-08-write-once.md).)
With other random numbers than their own, three simulated scenarios redate events, delay results or mark a whole window as cut short. ([Record](../bugs/open/scenarios-depend-on-their-seed.md).)

An earlier torture at 3 million events a second fell behind, with receipts after up to 109 s. Smaller runs [point to its own senders](late-without-a-fault.md), but it was not repeated at full size.
There are also [suspicions](../reviews/suspicions.md), which nobody has settled yet.
