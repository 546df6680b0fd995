package dev.magpie.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UploadRoomTest {
  private static final int BATCH = (int) UploadRoom.LEAST_BYTES;
  private static final long SLOW = TimeUnit.SECONDS.toNanos(2);

  private final UploadRoom room = new UploadRoom();

  @Test
  void largeBatchesGoSideBySideOnlyWhileAnswersAreQuickAndSmallOnesNeverWait() throws Exception {
    room.take(BATCH);
    FutureTask<Boolean> second = waiting();
    room.take(100);

    room.giveBack(BATCH, 0);
    assertThat(second.get()).isTrue();
    room.take(BATCH);

    room.giveBack(BATCH, SLOW);
    FutureTask<Boolean> fourth = waiting();
    room.giveBack(BATCH, SLOW);
    assertThat(fourth.get()).isTrue();
  }

  @Test
  void answersThatAreAllAlikeSlowLetTheRoomDoubleInEachRound() throws Exception {
    for (int batches = 1; batches <= 32; batches *= 2) {
      for (int i = 0; i < batches; i++) {
        room.take(BATCH);
      }
      for (int i = 0; i < batches; i++) {
        room.giveBack(BATCH, SLOW);
      }
    }
    for (int i = 0; i < 64; i++) {
      room.take(BATCH);
    }

    FutureTask<Boolean> oneTooMany = waiting();
    room.giveBack(BATCH, SLOW);
    assertThat(oneTooMany.get()).isTrue();
  }

  private FutureTask<Boolean> waiting() throws InterruptedException {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              room.take(BATCH);
              return true;
            });
    Thread thread = new Thread(task);
    thread.start();
    while (thread.getState() != Thread.State.WAITING) {
      assertThat(task).isNotDone();
      Thread.sleep(1);
    }
    return task;
  }
}
