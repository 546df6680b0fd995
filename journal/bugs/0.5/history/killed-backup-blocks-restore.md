# A later backup run that was killed made the whole folder need `--skip-damaged`

Status: fixed.

## How it showed

A review of 0.4 noted it. A cluster that dies during its hourly backup is just the case for a restore, and that option also lets real damage pass.

## Cause

Any change cleared the folder's mark, since a killed run may leave results without their summaries.

## Fix

The mark stays once a run has ended. A file leaves the manifest only after what replaces it is listed, so a killed run leaves all that the last whole one had.
Both commands now list results that lack summaries, whatever the reason. A folder of which no run has ended is still refused, and so is one that 0.4.0 marked as interrupted, since it does not say which run that was.

Writing the manifest only at a run's end would also have done. I turned that down, since it throws away the last results of a dying cluster.

## Cost

A restore after a killed run may bring its newest results without their summaries. It says so afterwards, and not before.

## Test

`InterruptedBackupTest`, whose second case had asserted the refusal. `BackupSequencesTest` goes on from a copy of the folder that was taken at a random request of a run.
