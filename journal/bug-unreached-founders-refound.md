# Erased founders that the cluster does not reach found another

Status: open.

## How it showed

All three founders have passed their seats on. They are erased, and started together with their first configurations, while the real voters are down or cut off, or after they were removed.
They found a new cluster without a word. A sender that knows only their addresses, and no cluster id yet, would save its events there.

## Cause

Three empty disks and a list of three voters are exactly what a first start looks like. Only [a message from the real leader](bug-erased-founders-refound.md) tells them otherwise.

## Fix

None yet. Nothing on those machines tells the two cases apart, so founding would have to need a deliberate step, such as a mark that `magpie setup` leaves in the data folder and
that the first start uses up. That changes every way of deploying Magpie, and was not tried.
Until then, list today's voters in a retired founder's configuration before you start it again.

## Cost

None.

## Test

`FormerVotersTest.erasedFoundersThatTheClusterDoesNotReachFoundNoOther` is expected to fail. `foundersThatHaveGoneTheirOwnWayDoTheRealVotersNoHarm` shows that the real voters keep their id and their writes.
