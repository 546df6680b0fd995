# The simulation's judge called a true mark false

Status: fixed in 0.6, in the test. The judge works out from the saved batches whether each sender had affirmed a window. The server is unchanged.

A shift of the random draws made seed 10027 of `ShortWindowScenariosTest` fail: a window that lacked no event was `cut_short`. We looked for a fault in the server, and listed the sender's saved batches at the seal.
Batch 141 was made 75 ms before the window began, and its sender was still backing off. Batch 142, made 175 ms into the window, was saved, and so were all later ones.
No node can tell that from a run in which batch 141 was made 170 ms into the window, and holds 8% of that sender's events. So [the rule](../../../../docs/reference/api.md#when-a-window-is-cut-short) demands the mark. Seeds 81 and 9088 show such gaps too.

The judge knew this case only roughly, as a batch that was missing within 250 ms of the window. It allowed that for new seeds and not for the usual ones, which had happened never to meet it.

| Option | Outcome |
|---|---|
| End the gap at the next batch's first event | Rejected by reasoning. Events need not be in order, so short windows would go unmarked. |
| Allow the rough excuse for all seeds | Rejected. It passes a mark on a window that every sender had affirmed. |
| Decide at each group's seal whether every session had affirmed the window (chosen) | A complete window may be marked only if one had not, and a batch next to it was missing. An unaffirmed window must now be marked, however little it lacks. |

For the usual seeds this is looser in one way: they may now meet the case at all. For new seeds it is stricter both ways.
Two planted bugs show that. A gap that spares its last window fails all three seeds as `MISSED`, and one that reaches a window further fails seed 81 as `FALSE_MARK`. Seeds 731000 to 731299 were new, and all passed.
