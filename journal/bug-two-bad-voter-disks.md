# Two bad disks can lose metadata, even among five voters

Status: open. Known from reading the code of 0.4.0. Who first saw it was not recorded.

Three of five voters commit a write while the other two are down. Then all stop, and two of the three return with older files. They and the two laggards are four, which is enough after a restart, and none of them knows of the write. A single voter cannot notice old files at all.

The [rule for a restart](../docs/design/metadata.md) allows for one bad disk, and spends the remaining margin on one absent voter.

No fix was tried, and nobody has shown that there is none. Five voters could wait for all five after a restart. Then a crash of all from which one machine does not return would need an operator.

It has no test, and the case above was reasoned, not run. `OldDiskTest` has it with one bad disk.
