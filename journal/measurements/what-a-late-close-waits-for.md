# What a late close waits for

Status: a measurement.

## The question

[On forty machines](where-the-time-goes.md#with-only-fit-senders) at 150 M events a second, half of all groups closed late in the bad windows, on servers with two cores idle.
Which senders did they wait for, and were those senders' last batches made late, or held up on their way?
The tail is a matter of the number of machines, and ten did not show it. So this takes forty servers, and about sixty senders with eight cores each, without a replay.
Each close now logs its last awaited sources and when their last batch was made, and the senders' machines are sampled as the servers are.

## The second question

Do the tails go once the client keeps its late cut, an inbox takes two nodes' credit, and a strained node sheds logs early? The cluster has the same shape, and nodes also log their waits for credit.

## The third question

Shedding early collapsed that run. Do the tails go without it, if a node that is short of room sheds at its first late close?

## The fourth question

In that run, heirs of a starved owner dropped its snapshots and replayed for 3 to 4 s. Had the owner rolled its segment over meanwhile, and do they keep the snapshots if a roll-over is allowed for?
Twelve servers with the same load for each are enough, if a hog starves some of them just before a window's end. They need real links, since a starved machine's are slow too.

## The fifth question

Do forty still collapse with those fixes, through ten faults? Twelve cannot say, since a cascade needs several weak machines.
