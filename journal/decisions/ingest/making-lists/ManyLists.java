package dev.magpie.client;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * What lists cost a process with 2,083 uneven clients in 256 groups, at 400,000 events a second.
 * Pieces are paced as a node does it. Compile it beside the client's and the protocol's classes.
 */
public final class ManyLists {
  private static final int CLIENTS = 2083;
  private static final int GROUPS = 256;

  static String name(long rank) {
    return "acct_" + Long.toHexString(rank * 0x9E3779B97F4A7C15L | 1L << 63);
  }

  public static void main(String[] args) {
    SplittableRandom random = new SplittableRandom(1);
    List<String> names = IntStream.range(1, 16_384).mapToObj(ManyLists::name).toList();
    NameList model = NameList.of(1, List.of("eu"), names, List.of());
    Encoding[] clients = new Encoding[CLIENTS];
    int[] sizes = new int[CLIENTS];
    long[] debts = new long[CLIENTS];
    for (int i = 0; i < CLIENTS; i++) {
      clients[i] = new Encoding();
      clients[i].learnForm(Batch.CODED_FORM);
      sizes[i] = 1 + (int) (70 * Math.exp(0.8 * random.nextGaussian()));
      debts[i] = 8192;
    }
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    BatchId id = new BatchId("api-1234", BatchId.RAW + "0123456789abcdef", 5);
    BatchBuilder builder = new BatchBuilder();
    for (int second = 20; second <= 120; second += 20) {
      long nanos = 0, events = 0, bytes = 0, garbage = 0;
      for (int round = 0; round < 40; round++) {
        for (int i = 0; i < CLIENTS; i++) {
          builder.clear();
          for (int e = 0; e < sizes[i]; e++) {
            // Zipf 1.1 over ten million.
            long rank = (long) Math.pow(1 - 0.8 * random.nextDouble(), -10);
            byte[] name = name(rank).getBytes(StandardCharsets.UTF_8);
            builder.add(e, name, 0, name.length, "eu", random.nextInt(50_000));
          }
          garbage -= threads.getCurrentThreadAllocatedBytes();
          nanos -= threads.getCurrentThreadCpuTime();
          byte[] frame = clients[i].encode(builder, id, 0, 1, 1);
          nanos += threads.getCurrentThreadCpuTime();
          garbage += threads.getCurrentThreadAllocatedBytes();
          ListProgress held = Batch.parse(frame).heldList();
          debts[i] = Math.max(0, debts[i]) - 2L * frame.length;
          List<ListPiece> pieces = new ArrayList<>();
          for (int next = held.pieces(); debts[i] <= 0 && next < 16; next++) {
            pieces.add(new ListPiece(1 + i % GROUPS, next, 16, model.piece(next).bytes().clone()));
            debts[i] += model.piece(next).bytes().length;
          }
          garbage -= threads.getCurrentThreadAllocatedBytes();
          nanos -= threads.getCurrentThreadCpuTime();
          clients[i].take(pieces);
          nanos += threads.getCurrentThreadCpuTime();
          garbage += threads.getCurrentThreadAllocatedBytes();
          events += sizes[i];
          bytes += frame.length;
        }
      }
      System.gc();
      long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
      System.out.printf(
          "to %d s: %d ns and %.2f bytes an event, %d MB/s of garbage, %d MB held%n",
          second, nanos / events, (double) bytes / events, garbage / 20 >> 20, heap >> 20);
    }
  }
}
