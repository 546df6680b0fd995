# A batch can get 400 although another try of it is saved

Status: open. Known from reading the code of 0.4.0. Who first saw it was not recorded.

One try passes the check of its regions, and is delayed. A region of it is retired, and a second try gets 400. The first is then saved. A sender that believes the refusal, and sends the other events under a new id, counts them twice. [A withdrawal](../docs/reference/retries.md#withdrawing-a-batch) settles the batch's fate.

A node withdraws a stamped batch by itself before it refuses its regions, so only other senders are affected. No fix was tried. It could withdraw every such batch, or answer that the outcome is unknown.

It has no test. One would have to hold a try between its check and its group.
