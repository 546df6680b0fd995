package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node sends in one of the {@link Frames}.
 *
 * <pre>
 * greeting = 0 windowMs 0 timeMs clusterId nodes generation
 * saved    = 1 sequence 0 receipt [betterNode [timeMs]]
 * refused  = 2 sequence 0 status field detail [betterNode [withdrawnCount index* receipt [barred]]]
 * held     = a saved for no sequence, with an empty receipt
 * receipt  = saved redatedCount (index windowStep)*
 * nodes    = count url*
 * barred   = count region*
 * </pre>
 *
 * Numbers and text are written by {@link ByteSink}; absent text is empty. Sequences, a greeting's
 * time and window steps are signed. Readers ignore bytes after these, so that later versions can
 * add fields. The zero after a window or a sequence must stay, since the client of 0.3.0 reads it
 * as a length.
 */
public sealed interface Reply {
  /** The frame's payload, without its length. */
  byte[] toBytes();

  /**
   * The URLs are of nodes that take events, and may be none. The time is the cluster's, for
   * stamping batches. The generation is that of {@link Headers#GENERATION}.
   */
  record Greeting(long windowMs, List<String> nodes, long timeMs, String clusterId, long generation)
      implements Reply {
    private static final int KIND = 0;

    public Greeting {
      if (windowMs < Layout.MIN_WINDOW_MS) {
        throw ByteSource.malformed("the window is too short");
      }
      nodes = List.copyOf(nodes);
    }

    @Override
    public byte[] toBytes() {
      ByteSink out = new ByteSink(64).unsigned(KIND).unsigned(windowMs).unsigned(0);
      out.signed(timeMs).text(clusterId).unsigned(nodes.size());
      nodes.forEach(out::text);
      return out.unsigned(generation).toBytes();
    }

    private static Greeting read(ByteSource in) {
      long windowMs = in.unsigned();
      in.unsigned();
      long timeMs = in.signed();
      String clusterId = in.text();
      return new Greeting(windowMs, readTexts(in), timeMs, clusterId, in.unsigned());
    }
  }

  /**
   * A receipt.
   *
   * @param betterNode the URL of a node that would not have had to forward the batch
   * @param timeMs the cluster's time at this reply, or 0 if it is not told
   */
  record Saved(long sequence, Receipt receipt, @Nullable String betterNode, long timeMs)
      implements Reply {
    private static final int KIND = 1;

    public Saved(long sequence, Receipt receipt, @Nullable String betterNode) {
      this(sequence, receipt, betterNode, 0);
    }

    @Override
    public byte[] toBytes() {
      ByteSink out = new ByteSink(32).unsigned(KIND).signed(sequence).unsigned(0);
      writeReceipt(receipt, out);
      return timeMs == 0
          ? endWith(betterNode, out)
          : out.text(betterNode == null ? "" : betterNode).unsigned(timeMs).toBytes();
    }

    private static Reply read(ByteSource in) {
      long sequence = in.signed();
      in.unsigned();
      Saved saved =
          new Saved(
              sequence, readReceipt(in, 0), readBetterNode(in), in.hasMore() ? in.unsigned() : 0);
      return sequence == Frames.NO_SEQUENCE ? new Held(saved.betterNode) : saved;
    }
  }

  /**
   * The node has the client's batches in line, and their group is at work. It is written as a
   * receipt for no batch, which any client takes for a sign of life.
   */
  record Held(@Nullable String betterNode) implements Reply {
    @Override
    public byte[] toBytes() {
      return new Saved(Frames.NO_SEQUENCE, new Receipt(0, List.of()), betterNode).toBytes();
    }
  }

  /** The sequence may be {@link Frames#NO_SEQUENCE}. */
  record Refused(long sequence, Refusal refusal, @Nullable String betterNode) implements Reply {
    private static final int KIND = 2;

    @Override
    public byte[] toBytes() {
      ByteSink out = new ByteSink(128).unsigned(KIND).signed(sequence).unsigned(0);
      out.unsigned(refusal.status()).text(orEmpty(refusal.field())).text(refusal.detail());
      PartialReceipt partial = refusal.partialReceipt();
      Set<String> barred = refusal.barredRegions();
      if (partial == null && barred.isEmpty()) {
        return endWith(betterNode, out);
      }
      if (partial == null) {
        partial = new PartialReceipt(List.of(), new Receipt(0, List.of()));
      }
      out.text(orEmpty(betterNode)).unsigned(partial.withdrawn().size());
      partial.withdrawn().forEach(out::unsigned);
      writeReceipt(partial.receipt(), out);
      if (!barred.isEmpty()) {
        out.unsigned(barred.size());
        barred.forEach(out::text);
      }
      return out.toBytes();
    }

    private static Refused read(ByteSource in) {
      long sequence = in.signed();
      in.unsigned();
      Refusal refusal = new Refusal(atMost(999, in.unsigned()), orNull(in.text()), in.text());
      String betterNode = readBetterNode(in);
      if (in.hasMore()) {
        List<Integer> withdrawn = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
          withdrawn.add(atMost(Batch.MAX_EVENTS, in.unsigned()));
        }
        Receipt receipt = readReceipt(in, withdrawn.size());
        if (!withdrawn.isEmpty()) {
          refusal = refusal.with(new PartialReceipt(withdrawn, receipt));
        }
      }
      if (in.hasMore()) {
        refusal = refusal.barring(readTexts(in));
      }
      return new Refused(sequence, refusal, betterNode);
    }
  }

  /** Reads a frame's payload, or throws a {@link Refusal}. */
  static Reply parse(byte[] payload) {
    ByteSource in = new ByteSource(payload);
    return switch (atMost(Byte.MAX_VALUE, in.unsigned())) {
      case Greeting.KIND -> Greeting.read(in);
      case Saved.KIND -> Saved.read(in);
      case Refused.KIND -> Refused.read(in);
      default -> throw ByteSource.malformed("unknown kind of reply");
    };
  }

  private static List<String> readTexts(ByteSource in) {
    List<String> texts = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      texts.add(in.text());
    }
    return texts;
  }

  private static ByteSink writeReceipt(Receipt receipt, ByteSink out) {
    out.unsigned(receipt.saved()).unsigned(receipt.redated().size());
    long window = 0;
    for (Receipt.Redated event : receipt.redated()) {
      out.unsigned(event.index()).signed(event.window() - window);
      window = event.window();
    }
    return out;
  }

  private static Receipt readReceipt(ByteSource in, int withdrawn) {
    int saved = atMost(Batch.MAX_EVENTS, in.unsigned());
    List<Receipt.Redated> redated = new ArrayList<>();
    long window = 0;
    for (int left = in.count(); left > 0; left--) {
      int index = atMost(saved + withdrawn - 1, in.unsigned());
      window += in.signed();
      redated.add(new Receipt.Redated(index, window));
    }
    return new Receipt(saved, redated);
  }

  private static byte[] endWith(@Nullable String betterNode, ByteSink out) {
    return (betterNode == null ? out : out.text(betterNode)).toBytes();
  }

  private static @Nullable String readBetterNode(ByteSource in) {
    return in.hasMore() ? orNull(in.text()) : null;
  }

  private static int atMost(int limit, long number) {
    if (number < 0 || number > limit) {
      throw ByteSource.malformed("a number is out of range");
    }
    return (int) number;
  }

  private static String orEmpty(@Nullable String text) {
    return text == null ? "" : text;
  }

  private static @Nullable String orNull(String text) {
    return text.isEmpty() ? null : text;
  }
}
