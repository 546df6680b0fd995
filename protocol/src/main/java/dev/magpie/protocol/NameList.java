package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The regions, merchants and tuples of labels that some senders use most, the most frequent first.
 * {@link CodedEvents} name them by their ranks. A sender gets the list in pieces, and can use it
 * from the first piece on. Immutable.
 *
 * <pre>
 * list  = id count pieceCount piece*      each piece behind its length
 * piece = regionCount region* tupleCount tuple* merchantCount names padding
 * </pre>
 *
 * Each piece goes on where the one before has ended. The names are {@link SpeltNames}, and the
 * padding is 8 bytes.
 */
public final class NameList {
  public static final long NO_ID = 0;

  /** A list of 2^k - 1 merchants spares {@link CodedEvents#checkAgainst} a pass over the events. */
  public static final int MAX_MERCHANTS = NumberColumn.LIMIT;

  public static final int MAX_REGIONS = 1024;
  public static final int MAX_TUPLES = 8191;
  public static final int MAX_PIECES = 32;
  public static final int MERCHANTS_IN_PIECE = 1024;

  public static final NameList NONE =
      new NameList(List.of(), List.of(), List.of(), new byte[2 * Long.BYTES], new int[0]);

  private static final int TUPLES_IN_PIECE = 256;

  private final List<ListPiece> pieces;
  private final long id;
  private final List<String> regions;
  private final List<Labels> tuples;
  private final byte[] text;
  private final int[] merchants;
  // A node asks for it at each batch.
  private final long heapBytes;
  // Made on first use. Threads may race to make it, since all its fields are final.
  private @Nullable NameIndex index;

  private NameList(
      List<ListPiece> pieces,
      List<String> regions,
      List<Labels> tuples,
      byte[] text,
      int[] merchants) {
    this.pieces = List.copyOf(pieces);
    this.id = pieces.isEmpty() ? NO_ID : pieces.get(0).listId();
    this.regions = List.copyOf(regions);
    this.tuples = List.copyOf(tuples);
    this.text = text;
    this.merchants = merchants;
    this.heapBytes = measure();
  }

  /** The id must not be {@link #NO_ID}, nor that of any list with other content. */
  public static NameList of(
      long id, List<String> regions, List<String> merchants, List<Labels> tuples) {
    if (regions.size() > MAX_REGIONS
        || tuples.size() > MAX_TUPLES
        || merchants.size() > MAX_MERCHANTS
        || new HashSet<>(merchants).size() < merchants.size()) {
      throw new IllegalArgumentException("a list is too long, or has a merchant twice");
    }
    int count =
        1
            + Math.max(
                (merchants.size() - 1) / MERCHANTS_IN_PIECE, (tuples.size() - 1) / TUPLES_IN_PIECE);
    List<ListPiece> pieces = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] bytes =
          encode(
              part(regions, i, MAX_REGIONS),
              part(tuples, i, TUPLES_IN_PIECE),
              part(merchants, i, MERCHANTS_IN_PIECE));
      pieces.add(new ListPiece(id, i, count, bytes));
    }
    return NONE.withAll(pieces);
  }

  private static <T> List<T> part(List<T> all, int index, int length) {
    return all.subList(
        Math.min(all.size(), index * length), Math.min(all.size(), (index + 1) * length));
  }

  private static byte[] encode(List<String> regions, List<Labels> tuples, List<String> merchants) {
    ByteSink out = new ByteSink(16 * merchants.size()).unsigned(regions.size());
    regions.forEach(region -> out.text(Names.check("region", region)));
    out.unsigned(tuples.size());
    tuples.forEach(tuple -> tuple.writeTo(out));
    ByteSink joined = new ByteSink(Words.USUAL_NAME_BYTES * merchants.size());
    int[] names = new int[merchants.size()];
    for (int i = 0; i < names.length; i++) {
      byte[] name = Names.check("merchant", merchants.get(i)).getBytes(UTF_8);
      names[i] = Slice.of(joined.size(), name.length);
      joined.raw(name, 0, name.length);
    }
    out.unsigned(names.length);
    SpeltNames.write(joined.array(), names, names.length, new long[names.length], out);
    return out.word(0).toBytes();
  }

  /** Whether {@link #with} takes this piece. {@link #NONE} takes the first of any list. */
  public boolean isContinuedBy(ListPiece piece) {
    return piece.index() == pieces.size()
        && (id == NO_ID || (piece.listId() == id && piece.count() == pieces.get(0).count()));
  }

  /** A longer prefix of the same list, or a {@link Refusal} if the piece does not continue it. */
  public NameList with(ListPiece piece) {
    return withAll(List.of(piece));
  }

  /** As {@link #with} for each in turn, but it copies the names only once. */
  public NameList withAll(List<ListPiece> more) {
    List<ListPiece> allPieces = new ArrayList<>(pieces);
    List<String> allRegions = new ArrayList<>(regions);
    List<Labels> allTuples = new ArrayList<>(tuples);
    List<SpeltNames> spelt = new ArrayList<>();
    for (ListPiece piece : more) {
      ListPiece first = allPieces.isEmpty() ? piece : allPieces.get(0);
      if (piece.index() != allPieces.size()
          || piece.listId() != first.listId()
          || piece.count() != first.count()) {
        throw ByteSource.malformed("a piece does not continue its list");
      }
      allPieces.add(piece);
      spelt.add(decode(piece.bytes(), allRegions, allTuples));
    }
    int count = merchants.length + spelt.stream().mapToInt(SpeltNames::count).sum();
    if (count > MAX_MERCHANTS) {
      throw ByteSource.malformed("a list is too long");
    }
    int at = endOfText();
    int length = at + spelt.stream().mapToInt(SpeltNames::plainBytes).sum();
    byte[] allText = Arrays.copyOf(text, length + SpeltNames.MARGIN);
    int[] allMerchants = Arrays.copyOf(merchants, count);
    int rank = merchants.length;
    for (SpeltNames names : spelt) {
      names.read(allText, at, allMerchants, rank);
      at += names.plainBytes();
      rank += names.count();
    }
    return new NameList(allPieces, allRegions, allTuples, allText, allMerchants);
  }

  private int endOfText() {
    int last = merchants.length == 0 ? Slice.of(Long.BYTES, 0) : merchants[merchants.length - 1];
    return Slice.offset(last) + Slice.length(last);
  }

  private static SpeltNames decode(byte[] piece, List<String> regions, List<Labels> tuples) {
    ByteSource in = ByteSource.beforeWord(piece, 0, piece.length);
    for (int left = in.atMost(MAX_REGIONS - regions.size()); left > 0; left--) {
      regions.add(RegionName.read(in, piece).text());
    }
    for (int left = in.atMost(MAX_TUPLES - tuples.size()); left > 0; left--) {
      tuples.add(Labels.read(in));
    }
    SpeltNames names = new SpeltNames(in, in.atMost(MERCHANTS_IN_PIECE));
    if (in.hasMore()) {
      throw ByteSource.malformed("bytes follow a piece's last name");
    }
    return names;
  }

  public byte[] toBytes() {
    ByteSink head = new ByteSink(16).word(id).unsigned(id == NO_ID ? 0 : pieces.get(0).count());
    return head.unsigned(pieces.size()).toBytesWith(pieces.stream().map(ListPiece::bytes).toList());
  }

  /** Checks every byte, or throws a {@link Refusal}. */
  public static NameList parse(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    long id = in.word();
    int count = in.atMost(MAX_PIECES);
    List<ListPiece> pieces = new ArrayList<>();
    for (int left = in.atMost(count); left > 0; left--) {
      pieces.add(new ListPiece(id, pieces.size(), count, in.sized()));
    }
    if (in.hasMore()) {
      throw ByteSource.malformed("bytes follow a list's last piece");
    }
    return pieces.isEmpty() ? NONE : NONE.withAll(pieces);
  }

  public long id() {
    return id;
  }

  /** How many pieces are here. */
  public int pieceCount() {
    return pieces.size();
  }

  public ListPiece piece(int number) {
    return pieces.get(number);
  }

  public boolean isWhole() {
    return pieces.isEmpty() || pieces.size() == pieces.get(0).count();
  }

  public ListProgress progress() {
    return new ListProgress(id, pieces.size());
  }

  public List<String> regions() {
    return regions;
  }

  public List<Labels> tuples() {
    return tuples;
  }

  public int merchantCount() {
    return merchants.length;
  }

  public String merchant(int rank) {
    return new String(text, Slice.offset(merchants[rank]), Slice.length(merchants[rank]), UTF_8);
  }

  /** All merchants' names, with a spare word before and after. It must not be changed. */
  public byte[] merchantBytes() {
    return text;
  }

  /** A {@link Slice} of {@link #merchantBytes}. */
  public int merchantSlice(int rank) {
    return merchants[rank];
  }

  /** The merchant's rank, or -1. */
  public int find(byte[] bytes, int offset, int length) {
    return index().rankOf(bytes, offset, length, NameBytes.hashOf(bytes, offset, length));
  }

  /** The tuple's rank, or -1. */
  public int find(Labels tuple) {
    return index().rankOf(tuple);
  }

  NameIndex index() {
    NameIndex known = index;
    if (known == null) {
      known = new NameIndex(text, merchants, regions, tuples);
      index = known;
    }
    return known;
  }

  /** An upper bound on what it holds on the heap, with its index. */
  public long heapBytes() {
    return heapBytes;
  }

  private long measure() {
    long bytes = 512L + text.length;
    bytes += (long) Integer.BYTES * (merchants.length + NameIndex.slotsFor(merchants.length));
    bytes += pieces.stream().mapToLong(piece -> 64L + piece.bytes().length).sum();
    bytes += regions.stream().mapToLong(region -> 128L + 2L * region.length()).sum();
    return bytes + tuples.stream().mapToLong(tuple -> 72L + tuple.heapBytes()).sum();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NameList list && pieces.equals(list.pieces);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return "list " + Long.toHexString(id) + " of " + merchants.length + " merchants";
  }
}
