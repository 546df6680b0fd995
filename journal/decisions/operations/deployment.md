# Setting up many machines

Status: in force. From one list, into a folder for each host.

## The problem

Fifty machines need fifty files that agree on the voters and the layout, fifty certificates, and a way
to be started and kept running. Written by hand, one of them will differ.

## Options

| Option | Why not |
|---|---|
| A command that logs in to the hosts | Everybody already has a way to do that, with its own keys and rules. Folders work with all of them. |
| Roles for one configuration manager, or a container image | Each serves a part of the users, and none could be tested here. Both can wrap the generated folders. |
| One file for all, in which a node finds itself | Adding a host would change every host's file. |
| **One list, and a folder for each host** | Chosen. Each node's file goes through the node's own parser first, so a mistake shows before anything is copied. |

Certificates and tokens are on unless the list says otherwise, since the easy way is the one that gets
used. Ids follow from host and port, and not from a place in the list, so removing a host renames no
other. The voters must be named: a default of "the first three" would change them when a line is deleted.

## What was checked

- A cluster ran from the archive on a runtime made with `jlink` from `java.se`, `jdk.crypto.ec`,
  `jdk.management`, `jdk.net` and `jdk.unsupported`. `ReleaseIT` limits the JVM to the same modules.
- `systemd-analyze verify` has no complaint, and `systemd-analyze security` rates the unit's exposure
  at 1.7 of 10. `MemoryDenyWriteExecute` is left off, as the JVM compiles code.
- A node with every role ran under `strace`, through a doubling and a halving, and made no system call outside
  the unit's filter. Only [later](../../../docs/guide/deploying.md#installing) did a real systemd start the unit.

## Small nodes

A node without storage ran in 256 MB only with seven flags picked by hand. Choosing them by role would slow the dedicated ingest and shard
nodes of a large cluster, which need their cores and the optimising compiler. So it is one setting, `small = true`. The checkout's launcher
now hands over to the archive's, where before the two chose different heaps.

The most that each node had resident (`VmHWM`), run from the archive with TLS: three storage nodes, and `magpie load --rate 300k
--sources 400 --duration 70s`, a kill of one shard node, and `magpie verify`. It is one run each, on one shared and overloaded machine.

| MiB | Eight shard nodes, with 16 groups | Two ingest nodes | An api node that served the replay |
|---|---|---|---|
| By role | 886 to 1,239 | 600 and 607 | 917 |
| `small = true` | 235 to 243 | 169 | 242 |

## The archive

`scripts/release` builds from an export of the commit, so stray files cannot get in, and dates every entry by the commit. Two clones with
different paths, umasks, time zones and cores gave the same sum. The list of licences comes from the libraries' own POMs, and the build
fails if one names none.
