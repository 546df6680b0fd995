package dev.magpie.server.history.query;

import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import java.util.Map;

/**
 * What one view or one scan has of some windows, as a part of an answer.
 *
 * @param isFiltered it has only the events that pass the question's conditions
 * @param gaps what it lacks of those windows
 */
public record Share(ViewSummaries rows, View view, boolean isFiltered, List<Missing> gaps) {
  /** The summaries must be those of these windows. */
  public static Share ofView(Viewed.Source source, ViewSummaries kept, long from, long to) {
    return new Share(
        kept,
        source.view(),
        false,
        ViewAnswers.missingIn(kept, source.view(), source.since(), from, to));
  }

  static Share ofScan(SplitRun.Found found, List<String> by) {
    return new Share(found.root().view(), ViewAnswers.scanned(by), true, found.range().missing());
  }

  public boolean fits(Selection asked) {
    return view.fits(questionFor(asked));
  }

  ViewSummaries.Asked asked(Selection asked) {
    return new ViewSummaries.Asked(rows, view, questionFor(asked));
  }

  private Selection questionFor(Selection asked) {
    return isFiltered ? new Selection(asked.by(), Map.of()) : asked;
  }
}
