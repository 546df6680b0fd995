# A restored rollup can have another top list, but its bounds hold

Status: a measurement. Every bound of four restored rollups held.

A stress test of 0.5.0 saw a restored rollup with the original's total, but a top list that was not identical. It did not check the bounds.

I loaded one node for 80 s with fairly flat traffic (Zipf 0.7, windows of 500 ms), backed it up, and restored it into a new node. Four rollups of each node were then checked against an exact replay: the total, each listed merchant's bounds and `certain`, the bound on all others, and each region's percentiles.

| Windows | Events | Broken bounds, original and restored | Widest count interval, original and restored | Same top list |
|--:|--:|--:|--:|---|
| 165 | 800,001 | 0 and 0 | 1 and 1 | no |
| 153 | 764,997 | 0 and 0 | 1 and 1 | no |
| 81 | 404,999 | 0 and 0 | 0 and 1 | no |
| 9 | 45,003 | 0 and 0 | 0 and 0 | yes |

So the difference showed again, and no bound failed. It ran once. The likely cause, which I did not trace, is that the two nodes fold a range from different stored pieces, and a counter table's error depends on how it is merged. Only a window's own result is promised to keep its bytes.
