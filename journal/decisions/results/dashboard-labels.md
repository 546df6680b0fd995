# Labels and objectives on the dashboard

Status: in force. Two more views on the same link and the same banners, and one new read, `/v1/labels`.

**The problem.** Breakdowns, objectives and label findings could be read only through the API and the commands. A label's finding had no name on the page.
These are choices of design. Nothing here was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Which keys exist | `/v1/labels` lists the built-in view's tables, in 9 lines of the server | The first lines of a replay: they need the scope `replay`, expire after an hour, and miss rare keys. Typing a key: a new user knows none. |
| Gaps | The breakdown is the scene's answer, so the banners, the header and the tab's title mark it as they do a rollup | Notes of its own, which would be the same logic twice |
| A live split | One window, as on the overview | A moving five minutes: without a view, each open page would scan every event 30 times |
| Units | One at a time, kept in the link | A line for each: the demo's six units would make every row six lines high |
| A finding's link | Its row among its peers, which a view always answers | A filter for its value: one row compares with nothing |
| A finding's keys | Those of the declared view that fits its name, or else the first key | Cutting the name at commas: a value may hold `,d=e` itself |

A value that imitates a declared view's row, such as `a,version=v2`, still leads to that view. Only a field for the labels in a finding would mend that.

## Wrong guesses

- I took the unit with the largest sum as the default. In the demo USD and EUR are close, and two pictures taken seconds apart had different units. The page now writes the unit into its link.
- A new filter's key stayed at `region`, because the list was first drawn before the labels had come. The browser test found that.
- One request at a time is right for the overview. In a split, a long scan would have held up the next question for 30 s, so a new question aborts the old one.
- Two planted bugs passed the first tests. The sum that was to defeat a double had only 15 significant digits, and the scan that was to be aborted ran into its timeout, which also aborts. Both checks are now stricter.

## One slow server makes every label slow

With 60 sources, the demo's slow server had 2.3% of the traffic. That took the p99 of all labels' values from about 127 to about 320 ms, and 13 of them were listed as `label_slow`.
The two that the bad deploy had caused came last, since the newest come first. The findings are true, but they name no cause. The page now keeps the result's own order for labels.

The demo now has 200 sources. In the one run with them, the server had 0.35%, and only `endpoint=/refunds` and `version=v42` were named. The sizes are random, so some runs will still show the flood.
**The weakness itself is open:** nothing discounts a change that all values of a key share.
