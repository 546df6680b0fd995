# The launcher clashed with two kinds of JVM option

Status: fixed in 0.6. It now respects a collector from the JVM's own variables, and makes its archive of classes for the chosen layout of objects.

An outside review of 0.5.0 found both.

- With `-XX:+UseZGC` in `JAVA_TOOL_OPTIONS`, a node did not start: "Multiple garbage collectors selected". The launcher added G1, since it looked only at `jvm.options` and `MAGPIE_JAVA_OPTS`.
  Its pattern also spanned options, so that `-XX:+UseContainerSupport -XX:ParallelGCThreads=2` passed for a collector and cost the node its tuning. It now matches whole options. `LauncherTest` shows both.
- On JDK 25, `-XX:+UseCompactObjectHeaders` gave errors at each start, since the archive of classes was made without it. The options that change the layout of objects now go to the JVM that makes the archive, and into the archive's name.
  `ClassArchiveIT` shows this with `-XX:ObjectAlignmentInBytes`, which JDK 17 has too.
