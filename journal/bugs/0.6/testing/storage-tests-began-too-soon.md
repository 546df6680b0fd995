# Two storage tests began before all three members were in

Status: fixed in 0.6, in the tests' set-up. No assertion changed, and the server was right.

`BadDiskTest.anOperatorCanGiveUpOnTheNodeThatIsAwaited` failed once in CI, and once in 40 runs on a crowded machine: a takeover went on where it should have waited for node b.
The manifest of the failed run, and of no other, had `leftOut=[b]`. The client had opened the segment before it had heard that b was back. So b was sent nothing, and the two others rightly decided alone.
The test now opens that log with `writeToThree`, as its siblings do.

`DamagedCopiesTest.aStoreThatWasSetAsideCountsAsDamagedAcrossRestarts` failed once, as the first test of a cold process at a load of 95: with c paused and the voters out of reach, b took no entry.
By reading, the writer had dropped b, as it does with a member that is silent for a second before it has synced anything. We did not reproduce that. `writeToThree` now also waits until each member has the segment's marker.
