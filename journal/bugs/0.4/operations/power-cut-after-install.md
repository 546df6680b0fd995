# A power cut just after an install left the host with empty files

Status: fixed.

## How it showed

Found by a tester of the operator's tools. A host on ext4 was upgraded with `install.sh`, and lost power 8 s after the script had ended well. All 108 files of the release were then empty, and so were the configuration, the key and the tokens.
The node never started again (P59). Running the script again did not help, because it took the release's folder for unpacked. The documented upgrade installs on all hosts first, so one cut could have taken them all.

## Cause

The script synced nothing. ext4 writes names after five seconds, and contents only after thirty.

## Fix

The release is synced before its folder gets its name. Each file of the configuration, and the unit, is written under another name, synced and renamed. The folders are synced before the script ends.
So a cut at any moment leaves each file old or new, and running the script again finishes the work.

## Cost

About 130 fsyncs for each install. The script needs a `sync` that takes file names, as that of coreutils has done since 8.24.

## Test

`PowerCutIT.aHostKeepsWhatWasJustInstalled` fails without the fix. In the tester's case the node now starts after the cut. The steps for systemd were run only with stand-ins for its commands, and without a cut.

## Review

A tester who did not write the fix upgraded a host on ext4 forty times with a small stand-in release, and cut the power each time, 29 times before the script had ended.
The current release and the configuration were always whole, and a second run always finished the work. The steps for systemd were only read.
