package dev.magpie.server.ingest;

import static dev.magpie.protocol.TokenLimits.EVERYONE;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Refused;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.group.owner.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a group's owner to save some pieces. Their retry info, their limits and the ids of any spans
 * are end to end, in order. Then come their audiences, which a node of 0.5 neither sends nor reads.
 */
@Peers.Named("ingest.forward")
record Forward(int group, List<byte[]> pieces, byte[] labels)
    implements Peers.BulkyRequest<Forward.Outcomes> {
  /** Every piece is saved in its own windows, unless its position is listed. */
  record Outcomes(Map<Integer, OpenWindows> redated, Map<Integer, Refused> refused) {}

  static Forward of(int group, List<Batch> pieces) {
    ByteSink labels = new ByteSink(32 * pieces.size());
    for (Batch piece : pieces) {
      piece.retryInfo().writeTo(labels, 0);
      piece.limits().writeTo(labels);
      if (Fingerprint.namesSpans(piece.id())) {
        labels.sized(piece.spans().bytes());
      }
    }
    pieces.forEach(piece -> labels.text(piece.limits().audience()));
    return new Forward(group, pieces.stream().map(Batch::bytes).toList(), labels.toBytes());
  }

  long bytes() {
    return labels.length + pieces.stream().mapToLong(piece -> piece.length).sum();
  }

  /** What the owner does. */
  CompletableFuture<Outcomes> saveIn(Groups groups) {
    List<CompletableFuture<OpenWindows>> saves = new ArrayList<>(pieces.size());
    List<Batch> batches = new ArrayList<>(pieces.size());
    ByteSource in = new ByteSource(labels);
    for (byte[] piece : pieces) {
      RetryInfo retryInfo = RetryInfo.readFrom(in, 0);
      Batch batch = Batch.parsePiece(piece, retryInfo, TokenLimits.readFrom(in));
      if (Fingerprint.namesSpans(batch.id())) {
        batch = batch.withSpans(new SpanIds(in.sized()));
      }
      batches.add(batch);
    }
    for (Batch batch : batches) {
      TokenLimits limits = batch.limits().withAudience(in.hasMore() ? in.text() : EVERYONE);
      saves.add(groups.save(group, batch.sentWith(batch.retryInfo().token(), limits)));
    }
    return Futures.all(saves).handle((done, failure) -> outcomesOf(saves));
  }

  private static Outcomes outcomesOf(List<CompletableFuture<OpenWindows>> saves) {
    Outcomes outcomes = new Outcomes(new HashMap<>(), new HashMap<>());
    for (int i = 0; i < saves.size(); i++) {
      CompletableFuture<OpenWindows> save = saves.get(i);
      if (save.isCompletedExceptionally()) {
        Throwable failure = Loop.cause(save.handle((assignment, thrown) -> thrown).join());
        Refusal refusal = failure instanceof Refusal known ? known : Retry.asRefusal(failure);
        outcomes.refused().put(i, Refused.of(refusal));
      } else if (!save.join().equals(OpenWindows.ALL)) {
        outcomes.redated().put(i, save.join());
      }
    }
    return outcomes;
  }
}
