"""Adds up the collapsed stacks that async-profiler wrote on several machines."""

import gzip
import re
from collections import Counter

ROWS = 30


def summary(paths):
    """Shares of all samples. A library's or the kernel's time is also charged to the method of Magpie's that called it."""
    threads, leaves, callers, inclusive = Counter(), Counter(), Counter(), Counter()
    for path in paths:
        for line in gzip.open(path, "rt"):
            stack, _, samples = line.rpartition(" ")
            thread, *frames = stack.split(";")
            thread, samples = re.sub(r" tid=\d+|[-#: ]*\d+|[][]", "", thread), int(samples)
            own = [frame.rpartition("/")[2] for frame in frames if frame.startswith("dev/magpie") and "$$Lambda" not in frame]
            threads[thread] += samples
            leaves[re.sub(r"-\d.*", "", frames[-1].rpartition("/")[2]) if frames else thread] += samples
            callers[own[-1] if own else f"({thread})"] += samples
            inclusive.update(dict.fromkeys(own, samples))
    total = sum(threads.values())
    views = {"Threads": threads, "Innermost frames": leaves, "Innermost methods of Magpie": callers, "With all that they call": inclusive}
    shares = lambda counts: ", ".join(f"{name} {100 * n / total:.1f}" for name, n in counts.most_common(ROWS) if n * 500 > total)
    return "\n".join(f"{title}, %: {shares(counts)}" for title, counts in views.items())
