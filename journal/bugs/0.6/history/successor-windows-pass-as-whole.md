# A successor's windows passed as whole while senders moved

Status: fixed in 0.6. After a restore, ranges list the windows that lack what only the old cluster counted. Later: [They do so at once](../../0.7/answers/marks-unknown-after-restore.md).

An outside review of 0.5.0 found it by reading. While senders move from an old cluster to its successor, both count events of the same windows. A restore brings only windows from before the successor's first.
The successor's results for the shared time said `complete`, and `complete_only` accepted them. Only the output of `restore` told of the events that were left out.

The backup has the old cluster's results for that time. So `restore` now puts into its plan the windows in which the old cluster had events or was partial, and the own windows of the late events among those.
The plan lies in the metadata, which every node follows. Ranges and queries list those windows under `cut_short`. A node that has just started answers no range until it has asked the voters for a restore once.

| Option | Why not |
|---|---|
| Merge the old cluster's summaries into the successor's windows. | A rollup of one window would differ from its result, and a batch that was retried at the successor would count twice. |
| Mark only windows that lack over 1%. | The successor's sizes would have to be read first, for a few windows of a rare event. |

What remains: a node learns of a restore up to two seconds after it has ended. And events that the old cluster counts after its last backup are known to nobody else. The command warns if the backup's last window is shared and has events.

`RestoreCommandTest.windowsThatLackWhatTheOldClusterCountedAreCutShortOnceItIsRestored` shows it.
