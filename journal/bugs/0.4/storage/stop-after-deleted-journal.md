# A clean stop just after the journal was deleted lost the last entries

Status: fixed.

## How it showed

Suspected by a tester of [the watch for deleted files](storage-files-deleted-unnoticed.md), by reading, and shown by the author on real nodes. The journals of all three storage nodes were deleted under load, and the nodes were stopped cleanly at once.
After the restart, both groups said that every copy of some entries was lost, and they did not serve again.

## Cause

A store leaves its journal to the next start, so it makes no checkpoint when it is closed. It makes one if it finds that its journal is gone, but it looked only every three seconds. A stop in between lost all that had come since the last checkpoint.

## Fix

`LedgerStore.close` looks for the journal too. If that is gone, it waits for the same last checkpoint that the watch brings about.

At first, both looked only for the file in use. A tester who did not write the fix showed on real nodes that entries were still lost if the journal began its next file between the deletion and the stop.
So the journal now keeps the numbers of all files that a replay would need, and both look for each of those.

A crash in those three seconds still loses the entries on that node, since their only durable copy there has been deleted. It is one more bad disk, and the other copies make up for it unless they were deleted too.

## Cost

Each stop looks up a few files, and each new file of the journal takes a listing of its folder. A stop after a deletion waits for a checkpoint, which took about 0.2 s, and gives it up after 30 s.

## Test

`DeletedFilesTest.aStoreThatIsClosedBeforeItHasNoticedKeepsItsEntries` fails without the fix, and `aStoreThatIsClosedUnawareKeepsItsEntriesThoughItsJournalHasBegunAnotherFile` without its second part. On real nodes the case was run three times in a row with the fix. The cluster came back each time, and a replay of 6,940 events lacked none that had a receipt.

## Review

A tester who did not write the fix deleted the journals of three real storage nodes under load, and stopped the nodes at once, three times. Each stop took under a second, and no event with a receipt was missing. Nineteen ordinary stops under load took 0.4 to 1.9 s. A stop on a disk that hangs was not tried.

The tester found that the fix missed a case, since it looked only for the newest file of the journal. If the journal began its next file between the deletion and the stop, no checkpoint was made. In two of three such rounds, entries were then lost on all three nodes. Three rounds without a deletion lost nothing. That is now fixed too.

Another tester who did not write the fix tried to make its second part raise a false alarm, and could not. Three real storage nodes with journal files of 1 MB took 250,000 events a second until they reached their cap, through 322 files and 18 clean stops of a second at most.
A store on its own was asked for a deleted file 4.4 million times across 1,363 files, and named none. A file system without space was not tried. The case of the next file was run again for three rounds, and no event with a receipt was missing.
