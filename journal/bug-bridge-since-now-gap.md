# `--since now` skips oddly dated records that come while the bridge starts

Status: open. Found while [a wider gap](bug-bridge-late-ends-skip-records.md) was fixed.

Kafka cannot say where a partition ended when the bridge started. So for records that came before Kafka's first answer, a group's first bridge goes by their timestamps. It takes one for history if that lies before the start, or well after the answer. Behind a record that is dated ahead, it can skip up to two seconds.

A topic with `LogAppendTime` avoids this, if the clocks agree. The other entry lists the options that were turned down.

`BeginningTest.aRecordWithAnOldDateThatCameAfterTheStartIsRead` is expected to fail.
