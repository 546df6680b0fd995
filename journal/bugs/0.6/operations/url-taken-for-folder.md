# A backup to `s3://` succeeded into a local folder

Status: fixed in 0.6. A URL is refused wherever a command or a node's file expects a path.

A trial of 0.5.0 by a new user ran `magpie backup --to s3://bucket/magpie`. It ended with status 0, and left the backup in a folder named `s3:`. The operator would believe that a copy lay elsewhere.
Java reads `s3://bucket/magpie` as the relative path `s3:/bucket/magpie`. So every option with a path had the same fault, and so had `data_dir`.

The check is made once, in the converter that the command line uses for all paths, and in the reader of a node's file (`LocalPaths`). It looks for a scheme and `://` at the start. A colon alone is allowed, since folders are often named by a time. `./s3://x` still names such a folder.
A check in `backup` and `restore` alone would have left the other commands, and each new one.

`HelpTest.aUrlIsRefusedWhereAPathIsExpected` and `NodeConfigTest.aUrlIsNoDataFolder` test it.
