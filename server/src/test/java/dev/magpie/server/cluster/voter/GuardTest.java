package dev.magpie.server.cluster.voter;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.cluster.voter.Standing.Position;
import dev.magpie.server.cluster.voter.Standing.Term;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.runtime.Peers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The races that real servers cannot be made to run on cue. We are voter 1, and lead epoch 7. */
class GuardTest {
  private static final Position HERE = new Position(6, 100);
  private static final Term OURS = new Term(1, 7, HERE);

  private final Map<Integer, Supplier<Standing>> answers = new HashMap<>();

  @Test
  void aBareQuorumLeadsOnlyIfAllOfItIsProven() throws Exception {
    Guard guard = guard(3);
    answers.put(2, () -> in(OURS, true));
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));

    guard.prove();
    guard.awaitBackers(OURS);

    answers.put(2, () -> in(OURS, false));
    assertThatIOException().isThrownBy(() -> guard.awaitBackers(OURS));
  }

  @Test
  void aVoterThatIsAheadIsNoBacker() throws Exception {
    answers.put(2, () -> in(OURS, false));
    answers.put(3, () -> in(new Term(1, 7, new Position(6, 101)), false));
    assertThatThrownBy(() -> guard(3).awaitBackers(OURS)).isInstanceOf(Guard.Opposed.class);

    answers.put(3, () -> in(new Term(1, 7, new Position(5, 999)), false));
    guard(3).awaitBackers(OURS);
  }

  @Test
  void anEpochThatAnOldDiskForgotIsNotUsedTwice() {
    answers.put(2, () -> in(OURS, false));
    answers.put(3, () -> in(new Term(3, 7, HERE), true));

    assertThatThrownBy(() -> guard(3).awaitBackers(OURS)).isInstanceOf(Guard.Opposed.class);
  }

  @Test
  void aPromiseFromBeforeARestartDoesNotCount() {
    Guard guard = guard(5);
    guard.prove();
    AtomicBoolean restarted = new AtomicBoolean();
    answers.put(
        2,
        () ->
            restarted.getAndSet(true) ? new Standing(null, true, false, 6, null) : in(OURS, true));
    answers.put(3, () -> in(OURS, true));

    assertThatIOException()
        .isThrownBy(() -> guard.awaitBackers(OURS))
        .withMessageContaining("withdrawn");
  }

  @Test
  void anUnprovenVoterDoesNotPropUpALeaderThatItMayHaveDeposed() throws Exception {
    Term theirs = new Term(2, 7, HERE);
    answers.put(2, () -> in(theirs, true));
    answers.put(3, () -> in(new Term(3, 8, HERE), true));
    assertThatIOException().isThrownBy(() -> guard(3).awaitCompany(2, 7));

    answers.put(3, () -> new Standing(null, true, true, 8, theirs));
    assertThatIOException().isThrownBy(() -> guard(3).awaitCompany(2, 7));

    answers.put(3, () -> in(theirs, true));
    guard(3).awaitCompany(2, 7);
  }

  private static Standing in(Term term, boolean proven) {
    return new Standing(null, true, proven, term.epoch(), term);
  }

  private Guard guard(int voters) {
    StringBuilder toml = new StringBuilder("id = 'v1'\nmachine = 'm'\ndata_dir = 'd'\n");
    for (int voter = 1; voter <= voters; voter++) {
      toml.append("[[voters]]\nid = 'v%d'\nhost = '127.0.0.%d'\n".formatted(voter, voter));
    }
    NodeConfig config = NodeConfig.parse(toml.toString(), Path.of("."));
    return new Guard(new Witnesses(config, new Script(), null), 500);
  }

  private final class Script implements Peers {
    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      Supplier<Standing> answer = answers.get(address.charAt(address.indexOf(':') - 1) - '0');
      return answer == null
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(request.replyType().cast(answer.get()));
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}
  }
}
