# The windows after a measured load were marked

Status: fixed in 0.6. The product was right, and the load's ending was wrong.

On forty machines the judge failed two runs, since complete windows after the load had `cut_short`. Three local nodes and two recorders with `--clients-only` showed the same at the first try.

With that option, the senders over HTTP begin only after the load, to check that receipts repeat. They also gave some batches up, and sent invalid ones, which leaves numbers out. Such a session has not affirmed its window, and in a nearly empty window it is more than the 1% that marks it.

After the load they now send in order and on time, and still repeat batches. The same run then passed, and those windows had no mark. Such runs no longer check that a refused batch is not saved; all others do.
