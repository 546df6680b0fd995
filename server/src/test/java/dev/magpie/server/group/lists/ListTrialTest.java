package dev.magpie.server.group.lists;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.NameList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ListTrialTest {
  private static final long WINDOW_MS = 10_000;
  private static final int SETTLING_WINDOWS = 3;
  private static final int BATCH_EVENTS = 5000;
  private static final NameList INHERITED = NameList.of(1, List.of("r"), List.of("a-0"), List.of());

  private final Audience audience = new Audience("", SETTLING_WINDOWS);
  private final ListTrial trial = new ListTrial(audience, 0, WINDOW_MS, 4 << 20);

  private static List<String> namesOf(String prefix) {
    return IntStream.range(0, 100).mapToObj(i -> prefix + "-" + i).toList();
  }

  private static Batch batchOf(String prefix) {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < BATCH_EVENTS; i++) {
      byte[] name = (prefix + "-" + i % 100).getBytes(UTF_8);
      builder.add(0, name, 0, name.length, "r", 1, false);
    }
    return Batch.parse(builder.toBytes(new BatchId("s", BatchId.RAW, 0), 0));
  }

  private static boolean has(@Nullable Coverage tested, String merchant) {
    byte[] name = merchant.getBytes(UTF_8);
    return tested != null && tested.list.find(name, 0, name.length) >= 0;
  }

  private int windowsUntilATrial(Batch batch) {
    int windows = 0;
    for (audience.note(batch); !audience.wantsTrial() && windows < 100; audience.note(batch)) {
      audience.endWindow(false);
      windows++;
    }
    return windows;
  }

  @Test
  void aBusyAudienceHasARoughListWithinASecondAndABetterOneSoon() {
    Batch batch = batchOf("a");
    Coverage tested = null;
    for (long nowMs = 0; tested == null && nowMs < 1000; nowMs += 10) {
      trial.add(batch);
      tested = trial.advance(nowMs, List.of());
    }
    assertThat(has(tested, "a-7")).isTrue();

    Coverage rough = requireNonNull(tested);
    audience.noteTrial(rough.worth(BATCH_EVENTS), BATCH_EVENTS, trial.isRough());
    audience.use(rough.list);
    assertThat(windowsUntilATrial(batch)).isEqualTo(SETTLING_WINDOWS);
  }

  @Test
  void aNewOwnerSavesItsBacklogBeforeItTriesForABetterList() {
    audience.use(INHERITED);
    assertThat(windowsUntilATrial(batchOf("a"))).isEqualTo(SETTLING_WINDOWS);
  }

  @Test
  void aPromptCloseEndsThatWaitButNotThePauseAfterAWholeTrial() {
    audience.use(INHERITED);
    audience.note(batchOf("a"));
    audience.endWindow(true);
    assertThat(audience.wantsTrial()).isTrue();

    audience.noteTrial(0.9, BATCH_EVENTS, false);
    audience.use(NameList.of(3, List.of("r"), namesOf("a"), List.of()));
    audience.note(batchOf("a"));
    audience.endWindow(true);
    assertThat(audience.wantsTrial()).isFalse();
  }

  @Test
  void aLaterTrialSamplesEvenlyHoweverManyEventsComeAtOnce() {
    audience.use(INHERITED);
    trial.add(batchOf("first"));
    trial.add(batchOf("burst"));
    trial.advance(WINDOW_MS / 2, List.of());
    trial.add(batchOf("later"));
    trial.advance(WINDOW_MS, List.of());

    Coverage tested = trial.advance(2 * WINDOW_MS, List.of());
    assertThat(List.of("first-7", "burst-7", "later-7"))
        .filteredOn(merchant -> has(tested, merchant))
        .containsExactly("first-7", "later-7");
  }
}
