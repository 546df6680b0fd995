# One source over 4,000 regions got 429 sooner than from 0.5.0

Status: fixed in 0.7.

An outside check of 0.6.0 saw `memory_full` for 1.8 million events in a window of a minute, which 0.5.0 had taken.

## Cause

0.6.0 counts the latencies of up to 32 regions in cells, once a region has 2,048 values. Each window was charged 2.1 MB for them from its first 64,000 events on, though no region of thousands gets that many.
A lone source may fill about 39 MB of its group's 53, so every load within 5% of that limit was newly refused.

The check's own load was not kept. `magpie load`, whose regions are uneven, brought 3 million events into a window on both releases. Even regions and flat merchants showed the difference.

## Fix

When a window is measured, it notes how many regions have cells, and how far the fullest other is from them. It is charged only for those that further events could bring there.

| One node of 2 GB, batches of 5,000 in JSON | Events before the first 429, in three windows |
|---|---|
| 0.5.0 | 2,350,000, 2,345,000, 2,350,000 |
| 0.6.0 | 2,235,000, 2,225,000, 2,225,000 |
| Now | 2,365,000, 2,355,000, 2,360,000 |

## Cost

Measuring visits each region once more.

## Test

`AdmissionTest.oneSourceOverThousandsOfRegionsIsNotChargedForCells`. Without the fix, 2,568,500 of its 2,665,500 events got in.
