package dev.magpie.server.failover.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.DirectLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerTermTest {
  /** The process stands still before its fence, and meanwhile its successor takes the log over. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aProcessThatIsReplacedWhileItFencesWritesNothing(boolean replacedMeanwhile) {
    AtomicBoolean replaced = new AtomicBoolean();
    AtomicBoolean began = new AtomicBoolean();
    AtomicBoolean closed = new AtomicBoolean();
    CompletableFuture<LogWriter> fenced = new CompletableFuture<>();
    OwnerTerm term =
        new OwnerTerm(
            "results",
            1,
            new DirectLoop(),
            () -> completedFuture(replaced.get()),
            () -> completedFuture(false));
    term.takeOver(stub(LogStore.class, (self, method, given) -> fenced), () -> began.set(true));

    replaced.set(replacedMeanwhile);
    fenced.complete(
        stub(
            LogWriter.class,
            (self, method, given) -> {
              closed.compareAndSet(false, method.getName().equals("close"));
              return method.getReturnType() == long.class ? (Object) 0L : (Object) 0;
            }));

    assertThat(began.get()).isEqualTo(!replacedMeanwhile);
    assertThat(term.hasEnded()).isEqualTo(replacedMeanwhile);
    assertThat(closed.get()).isEqualTo(replacedMeanwhile);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void onlyAnEmptyLogIsOpenedTwiceToWarmUpTheFence(long entries) {
    List<String> calls = new ArrayList<>();
    LogWriter writer =
        stub(
            LogWriter.class,
            (self, method, given) -> {
              if (method.getName().equals("close")) {
                calls.add("close");
              }
              return method.getReturnType() == long.class ? (Object) entries : (Object) 0;
            });
    LogStore logs =
        stub(
            LogStore.class,
            (self, method, given) -> {
              calls.add("open");
              return completedFuture(writer);
            });
    OwnerTerm term = new OwnerTerm("group-0", 1, new DirectLoop());

    term.warmUpFence();
    term.takeOver(logs, () -> calls.add("begin"));

    assertThat(String.join(" ", calls))
        .isEqualTo(entries == 0 ? "open close open begin" : "open begin");
  }

  private static <T> T stub(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
