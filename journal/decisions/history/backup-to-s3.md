# Backups in a bucket

Status: in force. A bucket holds the same files as a folder. The manifest is replaced by a conditional write, in place of a lock. Later: [a name that was dropped is never used again](../../bugs/0.7/backups/paused-run-deletes-listed-file.md).

## The problem

A backup rewrites its manifest, deletes old files and takes a lock. The [archive's](archive.md) store could only add files.

| Option | Verdict |
|---|---|
| Back up to a temporary folder, and upload that | It needs 20 GB of disk, and a download of it before every run. |
| Numbered manifests, each written only if absent | It needs no new kind of write, but has another layout. The guide of 0.5 told users to upload their folders, and those should restore. |
| A lock object with a lease | A killed run blocks the next, and a paused one writes after its lease. |
| **One manifest, replaced with `If-Match`** | Chosen. Of two runs, the one that knows an older manifest fails. |

None of the others was built.

## What follows from having no lock

- A new file is written only if absent. If the name has other bytes, it takes the next revision, since a rival may have listed that file. A killed run can leave an unlisted file behind, as in a folder.
- The SDK repeats a write whose answer was lost, and the server then refuses it. So after a refusal the command reads the object, and goes on if it has its own bytes.
- A restore checks a file's checksum at every read. If a backup deletes a file meanwhile, the restore fails, and can be run again.
- A run that pauses between unlisting a spare file and deleting it could delete one that a later run has listed again. The run after that finds it missing and fetches it. This was not tested.

## Checking

Reading 20 GB every hour would be slow and dear. So each object carries its SHA-256 as metadata, and a backup only asks for that. An object without it, as after a copy by another tool, is read at every run. A restore reads all.
In a folder, a file that cannot be read counts as damaged. In a bucket that is a failure of the run, or `--skip-damaged` would leave sound files out of a cluster's only restore.

## The tests

`BucketBackupTest` fails a run, and lets a rival overtake it, before and after each call to the store. A planted overwrite of a taken name failed the second of these.
`S3BackupIT` kills a backup at a write to SeaweedFS 4.18, cuts a backup and a restore off from it, and overwrites objects. AWS itself has not been tried, and no large backup was timed.

## Full disks

On one node whose disk filled under labelled load, results went on, but views stopped, since they get none of the reserve. `/v1/summary` then answers 503 after 2.5 s, so that a backup does not keep a gap that will be filled.
The backup saved all 51 results and the 20 earlier summaries, named the other 31, and exited with 1 after 118 s. Once there was room, the next run succeeded. It listed one window, in which the disk had filled, as without a summary; I did not trace that.
This was left as it is. Giving a summary without its views would lose them for good, and those windows hold almost no events.
