# With nearly half of its memory full, a group refused a backlog and made no room

Status: partly fixed.

Found by a review of the checks that had been eased, and traced when the eased test failed too.

## How it showed

After a pause of 20 s, a backlog filled a small group's memory. It is usually saved in 1.4 s. In 5 simulated runs of 40 it took 3.8 to 6.4 s.

## Cause

A batch can be refused once it would take the group beyond half of its allowance. But overdue windows gave way only if the group was beyond half without that batch.
In the traced run it held 2.3 MB of 5.6, and the batch needed 1.2. So the batch was refused again and again, while two overdue windows waited for that very batch.

## Fix

The refused batch counts in both conditions.

## Cost

A large batch that is refused can close overdue windows at a lower fill than before. They are then marked as cut short.

## Test

`WatermarkScenariosTest.overdueWindowsThatFillTheMemoryAreSealedSoThatSendersGoOn` failed without the fix.

Its earlier, strict form demanded the whole backlog within 2.5 s. With the fix that still failed in 3 of 24 runs. In the one that was traced, the group's node had more logs and so a smaller allowance.
All overdue windows had given way within 0.5 s, and the redated events then filled the present one, which must not close before its end. So the strict form was not restored.

The present form also fails with some salts, in 2 of 24 runs. In the one that we traced, the allowance was 3.6 MB and one batch needed up to 1.1 MB, so each present window took only a few of the forty.
The oldest window gives way even if the refused batch is a later one's. Letting the oldest window's batches go first would redate fewer.

## What stays open

The strict form is back. It failed with one of the salts 1 to 11, where a node had three groups. Ten overdue windows gave way there within 0.6 s, some of them empty, and the whole backlog then had to pass through the present one.
We tried a pause of 150 or 250 ms between two such seals, and one of 200 ms for nearly empty windows only. Each still failed with that salt, and the longest failed with two more. None was kept.

We then built what had been left: the group remembered the batches that it had refused, and the oldest window gave way for a later one's batch only if none of its own was waiting.
In a second form, later overdue windows could also fill only half of the allowance. With either, the test below still failed with each of the salts 0 to 5. The second also failed the strict form in 1 of 12 runs, which the unchanged code passed. Neither was kept.

`BacklogScenariosTest.aBacklogIsSoonSavedThoughEachWindowHasMemoryForFewOfItsBatches` is expected to fail.
