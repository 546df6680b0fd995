# Three voters wait for a cut link after the third has restarted

Status: fixed. Found by an outside test of the voters of 0.4.0.

The link between the two followers was cut, which did no harm. Then the leader was restarted, or paused for 7 s. Although all three were up again, every node answered `latest` with 503 for the 100 s until the link was mended, and results stopped. That was so in 3 of 3 runs. The cluster was well 5 s after the mending.

Both followers were out of touch for five seconds, so each must hear both others before it votes again. It asks them only directly, and the voter that reaches both passes nothing on.

## Fix

While a voter is silent, questions to it also go through one that answers (`Detours`). That alone is not enough: after a restart the leader needs the promises of all three, and ZooKeeper collects them over direct connections.

The tester proposed to elect the voter in the middle. But that one may lag, and then must not lead. So a voter that has elected a leader and cannot dial it reads the proposed epoch through the detour, and promises it on disk.
ZooKeeper would do just that if the link failed after the leader's first message, so no rule of the guard changes. The leader then serves with the voter in the middle, and the third stays out until the link is mended.

## Cost

While a voter is down, each question to it is sent twice. A voter of 0.4.0 passes nothing on.

## Test

`SingleFaultTest.threeVotersStartBesideACutLink`, in which the voter in the middle lags, fails without the fix. With the tester's script, `latest` was away for 104 s before, and not at all after.
