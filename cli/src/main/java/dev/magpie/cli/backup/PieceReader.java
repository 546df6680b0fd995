package dev.magpie.cli.backup;

import com.google.common.collect.Lists;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.pipeline.publish.SummaryWriter;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.RangeSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the pieces that {@link RestorePlanner} planned. It keeps one file in memory. */
final class PieceReader {
  private record Line(Run file, int number) {}

  private static final int FOLDED_AT_ONCE = 8;

  private final BackupFolder backup;
  private final List<Part> usable;
  private final FoldSettings settings;
  private @Nullable Run openFile;
  private List<String> openLines = List.of();

  PieceReader(BackupFolder backup, List<Part> usable, FoldSettings settings) {
    this.usable = usable;
    this.backup = backup;
    this.settings = settings;
  }

  List<String> resultsOf(Run piece) throws IOException {
    List<String> results = new ArrayList<>();
    for (Line line : linesWithin(piece, Kind.RESULTS)) {
      results.add(read(line));
    }
    return results;
  }

  byte[] summaryOf(Run piece) throws IOException {
    List<Line> lines = linesWithin(piece, piece.kind());
    return fold(lines.isEmpty() ? linesWithin(piece, Kind.SUMMARIES) : lines).toBytes();
  }

  private RangeSummary fold(List<Line> lines) throws IOException {
    if (lines.size() == 1) {
      return RangeSummary.fromBytes(Base64.getDecoder().decode(read(lines.get(0))));
    }
    List<RangeSummary> parts = new ArrayList<>();
    for (List<Line> some : Lists.partition(lines, (lines.size() - 1) / FOLDED_AT_ONCE + 1)) {
      parts.add(fold(some));
    }
    return SummaryWriter.fit(RangeSummary.fold(parts, settings));
  }

  private List<Line> linesWithin(Run piece, Kind kind) {
    List<Line> lines = new ArrayList<>();
    for (Part part : usable) {
      Run file = part.run();
      if (file.kind() == kind && file.from() < piece.end() && piece.from() < file.end()) {
        List<Run> all = file.eachPiece();
        for (int number = 0; number < all.size(); number++) {
          if (piece.from() <= all.get(number).from() && all.get(number).end() <= piece.end()) {
            lines.add(new Line(file, number));
          }
        }
      }
    }
    return lines;
  }

  private String read(Line line) throws IOException {
    if (!line.file().equals(openFile)) {
      openLines = backup.linesOf(line.file());
      openFile = line.file();
    }
    return openLines.get(line.number());
  }
}
