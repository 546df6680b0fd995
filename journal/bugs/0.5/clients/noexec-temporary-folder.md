# A node did not start if the temporary folder was `noexec`

Status: fixed.

It ended with `UnsatisfiedLinkError` from zstd, and "This is a bug in Magpie". zstd, snappy, LZ4, RocksDB, Netty and BookKeeper each unpack native code into `java.io.tmpdir`, and hardened hosts forbid running it there.

Each library has a setting of its own for that folder, and the JDK may have read `java.io.tmpdir` before `main`. So the launcher decides: it runs an empty file from the folder, and if that fails
it names `tmp` in the cache, which it already checks to be closed to other users. If neither works it says how to name a folder. Local clusters and the Kafka bridge start through the same launcher.
Unpacking the libraries when the release is built would need no folder, but a loader's setting for each library and platform.

Seen with a tmpfs mounted `noexec`: the node became ready. The bridge was not tried there. The cost is four short processes at each start, which was not timed.
Test: `LauncherTest.theCacheStandsInForATemporaryFolderFromWhichNoLibraryLoads`.
