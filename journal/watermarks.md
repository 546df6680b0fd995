# When does a window close?

A window closes when its senders are done with it, and late if Magpie held their events up.
[The architecture](../docs/architecture.md#when-a-window-closes) has the rules.
