# What the simulation's seeds reach

Status: a measurement. The rarest in 280 seeds of 100,000.

These counts are from the versions up to 0.3.0.

100,000 seeds are about 690 simulated hours, and take three hours of processor time. The table is from `scripts/simulate 31000000 100000` at commit `71d0d88`.
One of those seeds found [a bug](../bugs/before-0.3.md#a-deposed-owner-refused-a-true-retry), which is fixed. After that, `scripts/simulate 42000000 100000` passed at `bcafe5b`.
Since windows close on watermarks, [four of 101,000 new seeds](../decisions/windows/watermarks.md#what-remains), and two more of about 28,000, gave results too late after the faults had ended. None gave a wrong one.
[Their causes are mended](../bugs/0.4/testing/late-seeds.md), but no run of that size has been made since. Of 22,000 new seeds before the release of 0.3.0, [five gave results too late](seeds-before-the-release.md), and none a wrong one.

| Path | Seeds | Times |
|---|--:|--:|
| A takeover by a new owner | 72,371 | 370,443 |
| A crash between durable and answered | 43,912 | 63,393 |
| A crash between storing a result and showing it | 16,283 | 18,236 |
| An unconfirmed entry kept by a takeover | 63,807 | 423,137 |
| An unconfirmed entry dropped | 6,260 | 8,315 |
| An unsynced write lost in a power cut | 23,496 | 181,581 |
| A write to a full disk | 23,731 | 18,034,885 |
| Damage on every copy | 8,850 | 15,885 |
| A claim that failed and yet won | 5,054 | 7,754 |
| A retry of a redated batch | 89,859 | 3,167,299 |
| A partial result | 17,400 | 162,720 |
| A percentile that is not exact | 30,949 | 7,042,807 |
| A count that is not exact | 5,008 | 751,223 |
| A checkpoint torn between its entries | 280 | 1,892 |

The 2,000 seeds of `scripts/test --full` fail if any path in `Rare` is never reached.
