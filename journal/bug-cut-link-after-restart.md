# Three voters wait for a cut link after the third has restarted

Status: open. Found by an outside test of the voters of 0.4.0.

The link between the two followers was cut, which did no harm. Then the leader was restarted, or paused for 7 s. Although all three were up again, every node answered `latest` with 503 for the 100 s until the link was mended, and results stopped. That was so in 3 of 3 runs. The cluster was well 5 s after the mending.

Both followers were out of touch for five seconds, so each must hear both others before it votes again. It asks them only directly, and the voter that reaches both passes nothing on.

No fix was tried. `OtherVoters` could ask through another voter, and the election would have to prefer the one in the middle.

It has no test.
