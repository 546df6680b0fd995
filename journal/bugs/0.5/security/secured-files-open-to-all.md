# A secured cluster's data and backups were open to all users of the machine

Status: fixed. Found by an outside test of the guards.

Under the usual umask, anyone could read a backup, and the data folders of `cluster start --secure`. Only the systemd unit set a umask.

## Fix

A secured node takes the group's and others' rights from its data folder at each start, and `backup` does so if it reaches the cluster by https. That also covers what 0.4 wrote, which a umask would not.
A folder with the sticky bit, such as `/tmp`, is left alone with a warning, and so is one that belongs to someone else, as a volume in Kubernetes may. For those, the launcher now starts every node with the umask 077.

## Cost

A job that copies backups must run as their owner.

## Test

`SecurityIT.dataAndBackupsAreForTheirOwnerAloneAndNoErrorShowsAToken`.
