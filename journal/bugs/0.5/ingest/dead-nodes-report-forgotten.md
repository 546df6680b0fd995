# A new sender's request was forgotten when the node that held it died

Status: fixed.

Found by a developer, while tracing a test that failed with some salts.

## How it showed

A node announced requests that waited for credit, and died. Their senders never came back, and the window was not `cut_short`. A test demanded just that.

## Cause

A dead node cannot take back the report of a request without a number. So [such reports were dropped](../windows/whole-windows-marked.md), since "its senders are in doubt anyway". A group cannot doubt a sender that it has never heard.

## Fix

The report is dropped only if the group has heard that source since the window began.

## Cost

If a new exporter's retry had no spans for one of its groups, that group still counts its share as lacking.

## Test

`CutShortScenariosTest.aRequestThatWaitedAtANodeWhichHasDiedMarksNothing` sent no request again, so its window did lack them. It is now two tests. `...MarksNothingOnceItIsSavedElsewhere` sends them again, and `aNewSendersRequestThatWaitedAtANodeWhichHasDied...` demands the mark.
