# An outside check of the fixes to backup, restore and export

Status: a record. A tester who did not write the fixes found four bugs in them, which are fixed. The fixes of those were checked only with its scripts.

It read the changes, and ran real nodes of this release and of 0.6.0 for about twenty minutes.

## Finds

| Find | Now |
|---|---|
| Beside 0.6.0, a first export after an outage had 0 of 1,000 kept events, and exited with 0. | [Fixed](../bugs/0.7/backups/export-begins-by-results.md) |
| A first export left out what one group still kept after its own outage. After any outage it left out a quarter of the retention. | Fixed with that |
| `verify --archive` passed a destroyed file beyond the slowest group. | [Fixed](../bugs/0.7/backups/verify-reads-no-rows.md) |
| Damaged first windows were served as `expired`, and the next backup did not name them. | [Fixed](../bugs/0.7/backups/second-restore-drops-marks.md) |
| A restore did not say that it left an objective's merchants out, and former definitions did not travel. | [Fixed](../bugs/0.7/backups/restore-shortens-objective.md) |
| `verify` did not look into a copied folder. | Fixed |
| One run of 0.6.0's `backup` strips the marks, until the cluster is finalized. | Left, since going back must work. It is an upgrade step. |

The leads that were left are in [the archive's decision](../decisions/history/archive-from-facts.md#what-a-tester-noted-and-i-left).

## What held

- A backup and an archive that 0.6.0 began grew by turns under both releases' commands, through an upgrade. Both verifiers passed, and the backup restored with the same counts.
- Through 90 s of kills and pauses, with new and with mixed nodes, two followers archived all 17,400 and 18,850 confirmed events. The restored results, counts and marks were the same.
- Chains of three clusters across an hour's end, with lapses of days and with damaged history.
- A proxy cut a fifth of SeaweedFS's answers, and the server was killed during `restore --skip-damaged`. All 8,000 events came back each time.
- With right checksums and expired events, `verify` failed on one wrong flag, region, merchant, latency or late time.
- After a group's only copy was given up, the gap matched the replays window by window, also with nodes of 0.6.0.

It did not try restores on full disks, TLS, roles, a full temporary folder, heavy labels or high rates.

## The tests that changed

None was deleted. `theCheckFindsDamageAndWrongCounts` moved to `ArchiveCheckTest`, and had become narrower: it no longer sought a wrong count in a window with a damaged file. That check and its expectation are back.
The made-up cluster let all groups expire alike, and `ChainTest` asked only for whole hours. Each hid one of the finds, and both now show them.

## A second check, of those fixes

Another tester found that [a new archive excused events that expired after it began](../bugs/0.7/backups/export-excuses-expired-events.md), and by reading also lost ones. Both are fixed. The scripts of the four earlier finds no longer showed them.

These small finds were each seen once, and are open:

- Without `--from` and `--to`, `verify --archive` passes a copy of a day's folder under another valid date, whose rows a query counts twice.
- It passes a copy of a file under a window beyond its group's end, and a ruined newest file whose manifest was deleted. It takes both for a running exporter's, whatever their age.
- On a busy machine, a first export after one group's outage had all 200 events but exited with 1. Three groups had `expired` gaps from the first window on, and one had a second gap. The cause was not traced.

These leads come from reading, and are open:

- While one group has no rows for a window, the others' rows are not compared with the result. Once their events have expired, nothing checks them, and that is no fault.
- A group that lags by less than half the retention is no fault, even if its next window has expired.

It tried nothing new on backup and restore, nor S3 or a power loss.

By its reading, `theCheckFindsDamageAndWrongCounts` has its five old expectations and a sixth, and `ChainTest.windowsThatWereDamagedAtTheBackupsBeginningStayLost` closes its hole. The made-up cluster's tests are stricter than before, but none let events expire after an archive had begun, which hid the new find. One does now.

In one rerun `verify --archive` counted 880 events where the manifests had 1,060, and failed for the gap, as it should. By reading, its total leaves out each window in which any group has a gap.
The numbers fit that: the gap had 540 events, which is three times the 180 that were left out, as when six of the eight sources are in that group.
