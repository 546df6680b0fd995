package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node sends in one of the {@link Frames}.
 *
 * <pre>
 * greeting = 0 windowMs 0 timeMs clusterId nodes generation [form]
 * saved    = 1 sequence 0 receipt [betterNode [timeMs [intervalMs pieceCount piece* [quietMs]]]]
 * refused  = 2 sequence 0 status field detail [betterNode [withdrawnCount index* receipt [barred]]]
 * held     = a saved for no sequence, with an empty receipt
 * owner    = 3 url
 * receipt  = saved redatedCount (index windowStep)*
 * piece    = listId index count bytes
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
   * stamping batches. The generation is that of {@link Headers#GENERATION}. The form is the highest
   * form of {@link Batch} that the node takes.
   */
  record Greeting(
      long windowMs, List<String> nodes, long timeMs, String clusterId, long generation, int form)
      implements Reply {
    private static final int KIND = 0;

    public Greeting {
      if (windowMs < Layout.MIN_WINDOW_MS) {
        throw ByteSource.malformed("the window is too short");
      }
      nodes = List.copyOf(nodes);
    }

    /** One that does not offer {@link Batch#CODED_FORM}. */
    public Greeting(
        long windowMs, List<String> nodes, long timeMs, String clusterId, long generation) {
      this(windowMs, nodes, timeMs, clusterId, generation, Batch.PACKED_VERSION);
    }

    @Override
    public byte[] toBytes() {
      ByteSink out = new ByteSink(64).unsigned(KIND).unsigned(windowMs).unsigned(0);
      out.signed(timeMs).text(clusterId).unsigned(nodes.size());
      nodes.forEach(out::text);
      out.unsigned(generation);
      return (form == Batch.PACKED_VERSION ? out : out.unsigned(form)).toBytes();
    }

    private static Greeting read(ByteSource in) {
      long windowMs = in.unsigned();
      in.unsigned();
      long timeMs = in.signed();
      String clusterId = in.text();
      List<String> nodes = readTexts(in);
      long generation = in.unsigned();
      int form = in.hasMore() ? atMost(Integer.MAX_VALUE, in.unsigned()) : Batch.PACKED_VERSION;
      return new Greeting(windowMs, nodes, timeMs, clusterId, generation, form);
    }
  }

  /**
   * A receipt.
   *
   * @param betterNode the URL of a node that would not have had to forward the batch
   * @param timeMs the cluster's time at this reply, or 0 if it is not told
   * @param intervalMs how long the node asks the sender to wait between batches, or 0 for as long
   *     as the sender likes
   * @param pieces of the list that the sender should use, in order
   * @param quietMs how much longer than usual the node may be silent from now on, while it owes a
   *     reply. These last three are only for a sender of {@link Batch#CODED_FORM}
   */
  record Saved(
      long sequence,
      Receipt receipt,
      @Nullable String betterNode,
      long timeMs,
      int intervalMs,
      List<ListPiece> pieces,
      int quietMs)
      implements Reply {
    private static final int KIND = 1;

    public Saved {
      pieces = List.copyOf(pieces);
    }

    public Saved(
        long sequence,
        Receipt receipt,
        @Nullable String betterNode,
        long timeMs,
        int intervalMs,
        List<ListPiece> pieces) {
      this(sequence, receipt, betterNode, timeMs, intervalMs, pieces, 0);
    }

    public Saved(long sequence, Receipt receipt, @Nullable String betterNode, long timeMs) {
      this(sequence, receipt, betterNode, timeMs, 0, List.of(), 0);
    }

    public Saved(long sequence, Receipt receipt, @Nullable String betterNode) {
      this(sequence, receipt, betterNode, 0);
    }

    @Override
    public byte[] toBytes() {
      ByteSink out = new ByteSink(32).unsigned(KIND).signed(sequence).unsigned(0);
      writeReceipt(receipt, out);
      boolean advises = intervalMs != 0 || !pieces.isEmpty() || quietMs != 0;
      if (timeMs == 0 && !advises) {
        return endWith(betterNode, out);
      }
      out.text(orEmpty(betterNode)).unsigned(timeMs);
      if (advises) {
        out.unsigned(intervalMs).unsigned(pieces.size());
        pieces.forEach(piece -> piece.writeTo(out));
      }
      return (quietMs == 0 ? out : out.unsigned(quietMs)).toBytes();
    }

    private static Reply read(ByteSource in) {
      long sequence = in.signed();
      in.unsigned();
      Receipt receipt = readReceipt(in, 0);
      String betterNode = readBetterNode(in);
      long timeMs = in.hasMore() ? in.unsigned() : 0;
      int intervalMs = in.hasMore() ? atMost(Integer.MAX_VALUE, in.unsigned()) : 0;
      List<ListPiece> pieces = new ArrayList<>();
      for (int left = in.hasMore() ? in.count() : 0; left > 0; left--) {
        pieces.add(ListPiece.read(in));
      }
      int quietMs = in.hasMore() ? atMost(Integer.MAX_VALUE, in.unsigned()) : 0;
      return sequence == Frames.NO_SEQUENCE
          ? new Held(betterNode, quietMs)
          : new Saved(sequence, receipt, betterNode, timeMs, intervalMs, pieces, quietMs);
    }
  }

  /**
   * The node has the client's batches in line, and their group is at work. It is written as a
   * receipt for no batch, which any client takes for a sign of life.
   */
  record Held(@Nullable String betterNode, int quietMs) implements Reply {
    @Override
    public byte[] toBytes() {
      Receipt none = new Receipt(0, List.of());
      return new Saved(Frames.NO_SEQUENCE, none, betterNode, 0, 0, List.of(), quietMs).toBytes();
    }
  }

  /**
   * The answer to a {@linkplain Frames#question question}.
   *
   * @param url of the node that owns all of the source's shards, if one does and it takes events
   */
  record Owner(@Nullable String url) implements Reply {
    private static final int KIND = 3;

    @Override
    public byte[] toBytes() {
      return new ByteSink(64).unsigned(KIND).text(orEmpty(url)).toBytes();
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
      case Owner.KIND -> new Owner(orNull(in.text()));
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
    receipt.writeRedatedTo(out.unsigned(receipt.saved()));
    return out;
  }

  private static Receipt readReceipt(ByteSource in, int withdrawn) {
    int saved = atMost(Batch.MAX_EVENTS, in.unsigned());
    Receipt.Builder receipt = new Receipt.Builder();
    long window = 0;
    for (int left = in.count(); left > 0; left--) {
      int index = atMost(saved + withdrawn - 1, in.unsigned());
      window += in.signed();
      receipt.addRedated(index, window);
    }
    return receipt.build(saved);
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
