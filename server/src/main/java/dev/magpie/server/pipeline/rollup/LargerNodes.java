package dev.magpie.server.pipeline.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.pipeline.publish.LargeSummaries;
import dev.magpie.server.pipeline.rollup.Rollups.Answer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes a question that is too heavy for this node's heap to other nodes, and answers theirs. None
 * is passed on twice. Belongs to the archive's loop.
 */
final class LargerNodes {
  @Peers.Named("rollup.answer")
  record AskForAnswer(Asked asked, int offset) implements Peers.BulkyRequest<AnswerSlice> {}

  @SuppressWarnings("ArrayRecordComponent")
  record AnswerSlice(Lacks lacks, int total, int checksum, byte[] bytes) {}

  private record Lent(Asked asked, Answer answer, int checksum) {}

  private static final int SINCE_FORMAT = 10;
  private static final int MOST_TRIED = 3;
  private static final long PATIENCE_MS = ArchiveWalk.MAX_MS + Archive.PATIENCE_MS;

  private final Context context;
  private final Loop loop;
  private final Function<Asked, CompletableFuture<Answer>> here;
  private final Throttle turns;
  // The answer that another node is fetching.
  private @Nullable Lent lent;

  LargerNodes(Context context, Loop loop, Function<Asked, CompletableFuture<Answer>> here) {
    this.context = context;
    this.loop = loop;
    this.here = here;
    this.turns = new Throttle(1, Rollups.MAX_WAITING, Rollups.BUSY, loop);
    context
        .peers()
        .serve(
            AskForAnswer.class,
            request -> completedFuture(request).thenComposeAsync(this::slice, loop));
  }

  /** The addresses of those that are not small. Roles that get the larger heap come first. */
  static List<String> around(Context context) {
    ClusterView view = context.directory().view();
    return view.members().values().stream()
        .filter(member -> !member.small() && !member.id().equals(context.self()))
        .filter(member -> view.present().contains(member.id()))
        .sorted(
            Comparator.comparing(
                (Member member) ->
                    !member.roles().contains(Role.STORAGE) && !member.roles().contains(Role.SHARD)))
        .map(Member::peerAddress)
        .toList();
  }

  CompletableFuture<Answer> ask(Asked asked) {
    if (context.format() < SINCE_FORMAT) {
      return failedFuture(LargeSummaries.beyondHeap());
    }
    long deadlineMs = loop.nowMs() + PATIENCE_MS;
    return turns.run(
        () -> askInTurn(around(context).stream().limit(MOST_TRIED).toList(), asked, deadlineMs));
  }

  private CompletableFuture<Answer> askInTurn(List<String> nodes, Asked asked, long deadlineMs) {
    if (nodes.isEmpty() || loop.nowMs() > deadlineMs) {
      return failedFuture(LargeSummaries.beyondHeap());
    }
    return fetch(nodes.get(0), asked, 0)
        .thenCompose(first -> collect(nodes.get(0), asked, 0, first, roomFor(first.total)))
        .exceptionallyComposeAsync(
            failure ->
                Retry.asRefusal(failure).status() == Refusal.INVALID
                    ? failedFuture(Retry.asRefusal(failure))
                    : askInTurn(nodes.subList(1, nodes.size()), asked, deadlineMs),
            loop);
  }

  private byte[] roomFor(int bytes) {
    if (bytes > ReportQuestion.roomIn(context.heap())) {
      throw LargeSummaries.beyondHeap();
    }
    return new byte[bytes];
  }

  private CompletableFuture<AnswerSlice> fetch(String address, Asked asked, int offset) {
    return context.peers().ask(address, new AskForAnswer(asked, offset), PATIENCE_MS);
  }

  private CompletableFuture<Answer> collect(
      String address, Asked asked, int offset, AnswerSlice slice, byte[] whole) {
    int next = offset + slice.bytes.length;
    if (slice.total == whole.length) {
      System.arraycopy(slice.bytes, 0, whole, offset, slice.bytes.length);
      if (next < whole.length) {
        return fetch(address, asked, next)
            .thenCompose(more -> collect(address, asked, next, more, whole));
      }
      if (checksumOf(whole) == slice.checksum) {
        return completedFuture(new Answer(whole, slice.lacks));
      }
    }
    throw Refusal.unavailable("the answer has changed between two slices");
  }

  private CompletableFuture<AnswerSlice> slice(AskForAnswer request) {
    if (request.offset > 0 && lent != null && lent.asked.equals(request.asked)) {
      return completedFuture(sliceOf(lent, request.offset));
    }
    return here.apply(request.asked)
        .thenApplyAsync(
            answer ->
                sliceOf(new Lent(request.asked, answer, checksumOf(answer.json())), request.offset),
            loop);
  }

  private AnswerSlice sliceOf(Lent whole, int offset) {
    byte[] json = whole.answer.json();
    int end = Math.min(json.length, offset + PeriodSummaries.SLICE_BYTES);
    lent = end == json.length ? null : whole;
    return new AnswerSlice(
        whole.answer.lacks(),
        json.length,
        whole.checksum,
        Arrays.copyOfRange(json, Math.min(offset, end), end));
  }

  private static int checksumOf(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}
