package dev.magpie.cli.read;

import dev.magpie.archive.ArchiveCheck;
import dev.magpie.archive.Row;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.ResultChecker;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.util.List;

/** The checker of {@code verify}, with a file's rows in place of a replay. */
record RowJudge(Layout layout, WindowResult result, ExactTally truth)
    implements ArchiveCheck.Judge {
  RowJudge(Layout layout, WindowResult result) {
    this(layout, result, ExactTally.judging(result));
  }

  @Override
  public void accept(Row row) {
    boolean redated = layout.windowOf(row.event().timeMs()) != row.window();
    truth.add(row.source(), row.event(), redated, row.sampled());
  }

  @Override
  public List<String> violations() {
    return ResultChecker.check(layout, result, truth).violations();
  }
}
