package dev.magpie.server.group.lists;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.entry.LiveList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * This node's copies of the lists that groups offer. It asks a group's owner about once a second,
 * and only while it has receipts for that group's senders. Thread-safe.
 */
public final class ListShelf {
  private static final long ASK_PAUSE_MS = 1_000;

  /** An older answer may name a list that is retired. */
  private static final long GOOD_FOR_MS = 3 * ASK_PAUSE_MS;

  /** Asks an owner for the lists that it offers. Since format 11. */
  @Peers.Named("shard.lists-query")
  public record Query(int group, List<Long> knownIds) implements Peers.BulkyRequest<Offers> {
    public Offers answerWith(List<LiveList> offered) {
      return new Offers(offered.stream().map(this::offerOf).toList());
    }

    private Offer offerOf(LiveList live) {
      boolean known = knownIds.contains(live.list().id());
      return new Offer(live.audience(), known ? new byte[0] : live.list().toBytes());
    }
  }

  public record Offers(List<Offer> offers) {}

  /** The bytes are left out if the asker has them. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Offer(String audience, byte[] list) {}

  private record Copies(Map<String, NameList> byAudience, long goodUntilMs, long askAtMs) {}

  private final Context context;
  private final Loop loop;
  private final AtomicReferenceArray<Copies> byGroup;

  /** Lists are parsed on this loop. */
  public ListShelf(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
    this.byGroup = new AtomicReferenceArray<>(context.layout().groups());
    for (int group = 0; group < byGroup.length(); group++) {
      byGroup.set(group, new Copies(Map.of(), Long.MIN_VALUE, Long.MIN_VALUE));
    }
  }

  /** The list that the source's group offers to this audience, or {@link NameList#NONE}. */
  public NameList offeredTo(String source, String audience) {
    Layout layout = context.layout();
    int rowStart = layout.rowStartOf(source);
    if (layout.spansGroups(rowStart)) {
      return NameList.NONE;
    }
    int group = layout.groupOf(rowStart);
    Copies held = byGroup.get(group);
    long nowMs = loop.nowMs();
    if (nowMs >= held.askAtMs) {
      Copies asking = new Copies(held.byAudience, held.goodUntilMs, nowMs + ASK_PAUSE_MS);
      if (byGroup.compareAndSet(group, held, asking)) {
        ask(group, asking);
      }
    }
    return nowMs < held.goodUntilMs
        ? held.byAudience.getOrDefault(audience, NameList.NONE)
        : NameList.NONE;
  }

  private void ask(int group, Copies held) {
    Query query = new Query(group, held.byAudience.values().stream().map(NameList::id).toList());
    context
        .askOwner(Context.groupLog(group), query, ASK_PAUSE_MS)
        .thenAcceptAsync(
            answer -> {
              Map<String, NameList> lists = new HashMap<>();
              for (Offer offer : answer.offers) {
                lists.put(
                    offer.audience,
                    offer.list.length > 0
                        ? NameList.parse(offer.list)
                        : held.byAudience.getOrDefault(offer.audience, NameList.NONE));
              }
              long goodUntilMs = loop.nowMs() + GOOD_FOR_MS;
              byGroup.updateAndGet(group, last -> new Copies(lists, goodUntilMs, last.askAtMs));
            },
            loop);
  }
}
