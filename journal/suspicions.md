# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.

- A storage node that stops copies the manifests without checking the metadata first. If another branch's metadata appears in its last second, that could overwrite its good copy.
- A store that has run out of inodes deletes no garbage while it is stopped.
- About ten tokens together could fill a group's room for batches that are dated ahead.
- If two disks of the results log hang for over 4 s and recover, a publisher without groups stops its trial writes. A partial result could then be up to 60 s late.
- Such a publisher counts a member that is down as having answered its trial write. With another member hung and a `partial_after` under about 4 s, it could still give groups up.

One more was seen, and not traced. With only the mended judge and the fix for punctuality applied to commit d1b29dd, the simulation's seed 59094576 was still late.
