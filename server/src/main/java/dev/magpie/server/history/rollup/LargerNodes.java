package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.server.result.publish.LargeSummaries;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes a question that is too heavy for this node's heap, or for what is free of it, to other
 * nodes, and answers theirs. None is passed on twice. Belongs to the archive's loop.
 */
final class LargerNodes {
  @Peers.Named("rollup.answer")
  record AskForAnswer(Asked asked, int offset) implements Peers.BulkyRequest<AnswerSlice> {}

  @SuppressWarnings("ArrayRecordComponent")
  record AnswerSlice(Lacks lacks, int total, int checksum, byte[] bytes) {}

  private record Lent(Asked asked, Answer answer, int checksum) {}

  private static final int MOST_TRIED = 3;
  private static final long SLOW_MS = 2000;
  private static final long PATIENCE_MS = ArchiveWalk.MAX_MS + Archive.PATIENCE_MS;

  private final Context context;
  private final Archive archive;
  private final Loop loop;
  private final Function<Asked, CompletableFuture<Answer>> here;
  private final Throttle turns;
  // The answer that another node is fetching.
  private @Nullable Lent lent;
  private @Nullable String lastAnswerer;

  LargerNodes(Context context, Archive archive, Function<Asked, CompletableFuture<Answer>> here) {
    this.context = context;
    this.archive = archive;
    this.loop = archive.loop();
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

  /** If none of them answers, it fails as this node did. */
  CompletableFuture<Answer> ask(Asked asked, Throwable ownFailure) {
    long deadlineMs = loop.nowMs() + PATIENCE_MS;
    return turns.run(() -> new Round(asked, ownFailure, deadlineMs).begin());
  }

  /** Asks one node, and the next as well once that has failed or is slow. */
  private final class Round {
    private final Asked asked;
    private final Throwable ownFailure;
    private final long deadlineMs;
    private final List<String> nodes =
        around(context).stream()
            .sorted(Comparator.comparing(address -> !address.equals(lastAnswerer)))
            .limit(MOST_TRIED)
            .toList();
    private @Nullable CompletableFuture<Answer> outcome;
    private int begun;
    private int failed;

    Round(Asked asked, Throwable ownFailure, long deadlineMs) {
      this.asked = asked;
      this.ownFailure = ownFailure;
      this.deadlineMs = deadlineMs;
    }

    CompletableFuture<Answer> begin() {
      CompletableFuture<Answer> answer = new CompletableFuture<>();
      outcome = answer;
      askNext();
      return answer;
    }

    private void askNext() {
      if (outcome == null || begun == nodes.size() || loop.nowMs() > deadlineMs) {
        if (failed == begun) {
          end(open -> open.completeExceptionally(ownFailure));
        }
        return;
      }
      String address = nodes.get(begun);
      int turn = ++begun;
      loop.schedule(
          SLOW_MS,
          () -> {
            if (begun == turn) {
              askNext();
            }
          });
      loop.after(
          fetch(address, 0).thenComposeAsync(first -> collect(address, first), loop),
          answer -> {
            lastAnswerer = address;
            end(open -> open.complete(answer));
          },
          failure -> {
            failed++;
            Refusal refusal = Retry.asRefusal(failure);
            if (refusal.status() == Refusal.INVALID) {
              end(open -> open.completeExceptionally(refusal));
            }
            askNext();
          });
    }

    /** A timer or a silent node must not keep the answer in memory. */
    private void end(Consumer<CompletableFuture<Answer>> how) {
      CompletableFuture<Answer> open = outcome;
      outcome = null;
      if (open != null) {
        how.accept(open);
      }
    }

    private CompletableFuture<AnswerSlice> fetch(String address, int offset) {
      return context.peers().ask(address, new AskForAnswer(asked, offset), PATIENCE_MS);
    }

    private CompletableFuture<Answer> collect(String address, AnswerSlice first) {
      if (outcome == null || first.total > ReportQuestion.roomIn(context.heap())) {
        throw LargeSummaries.beyondHeap();
      }
      return archive.borrowing(
          first.total, loan -> collect(address, 0, first, new byte[first.total], loan));
    }

    private CompletableFuture<Answer> collect(
        String address, int offset, AnswerSlice slice, byte[] whole, Loans.Loan loan) {
      int next = offset + slice.bytes.length;
      if (slice.total == whole.length) {
        System.arraycopy(slice.bytes, 0, whole, offset, slice.bytes.length);
        if (next < whole.length) {
          return loan.guard(fetch(address, next))
              .thenCompose(more -> collect(address, next, more, whole, loan));
        }
        if (checksumOf(whole) == slice.checksum) {
          return completedFuture(new Answer(whole, slice.lacks));
        }
      }
      throw Refusal.unavailable("the answer has changed between two slices");
    }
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
