package dev.magpie.server.result.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.group.window.WindowRecorder;
import dev.magpie.summary.FoldSettings;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnPartsTest {
  private final OwnParts own = new OwnParts();
  private final WindowPart draft = partOf(0);
  private final CompletableFuture<WindowPart> sealed = new CompletableFuture<>();

  private static WindowPart partOf(int group) {
    FoldSettings settings = new FoldSettings(2, 2, "auto", "auto", false);
    return new WindowRecorder(new Layout(10_000, 2, 2, 2), settings, group, 0).seal();
  }

  @BeforeEach
  void oneGroupHasDraftedAndOneHadSealedBefore() {
    own.add(
        0,
        onDraft -> {
          onDraft.accept(draft);
          return sealed;
        });
    own.add(1, onDraft -> CompletableFuture.completedFuture(partOf(1)));
    assertThat(own.drafts().values()).hasSize(2).allMatch(CompletableFuture::isDone);
  }

  @Test
  void draftsHoldOnlyOnceTheirSealsAreDurable() {
    assertThat(own.draftsHold()).isFalse();
    sealed.complete(draft);
    assertThat(own.draftsHold()).isTrue();
  }

  @Test
  void aDraftIsVoidIfItsTermEnds() {
    sealed.completeExceptionally(Refusal.unavailable("the log has moved"));
    assertThat(own.draftsHold()).isFalse();
  }

  @Test
  void aDraftIsVoidIfThePartIsMadeAgain() {
    sealed.complete(partOf(0));
    assertThat(own.draftsHold()).isFalse();
  }
}
