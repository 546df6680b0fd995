# Files from before a client's first greeting go to any cluster

Status: open. No fix is possible without the client's `cluster`. Those who wrote [the locks](../../decisions/clients/spool-ownership.md) found it by reading.

A client that names no cluster, and has not reached one, writes its files under no id. The next client of that source and user sends them, also if it belongs to another cluster. They count once, but in the wrong cluster. No file that was ever sent is affected.

## Why no fix is possible

Take two runs. In both a client spools for an address at which nothing answers, and a later one is given another address. In the first run the address was wrong, or its cluster has moved, and the later client must send the files: the guide has promised that since 0.6.0. In the second the address is that of another cluster, which is down, and it must not.
The disk, the settings and all messages are the same in both. Only the user knows which run it is, and `cluster` is the way to say so.

## What would narrow it

Neither was built, and nobody else has checked this argument.

| Option | What it costs |
|---|---|
| Put hashes of the addresses into the folder's name, and leave the files of other addresses alone | It fixes the second run and breaks the first, which needs only a typing error, and no shared folder. |
| Keep in the spool which cluster has greeted at which address | It helps once each cluster has been reached from that host. Every healthy client would then leave a file, which a command that runs as root must not do in a service's folder. |

## Tests

`SpoolRulesIT.whatWasSpooledForAWrongAddressIsSentOnceThatIsCorrected` is the first run, in all three languages. `whatWasSpooledForAClusterThatNeverGreetedGoesToNoOther` is the second, and is expected to fail.
