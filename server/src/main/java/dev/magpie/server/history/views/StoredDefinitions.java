package dev.magpie.server.history.views;

import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@link ViewCatalog}'s record at the voters, as a copy that may be changed.
 *
 * @param former the newest last
 * @param unsettled new definitions whose first window may have been folded without them
 */
record StoredDefinitions(List<ViewDefinition> views, List<Former> former, List<Former> unsettled) {
  /** Of 140 bytes at most, so that the record stays within the voters' limit. */
  private static final int MAX_FORMER = 700;

  /** The view that an objective had until it was changed or removed, and its first window. */
  record Former(String name, long view, long fromWindow) {
    static Former of(ViewDefinition it) {
      return new Former(it.name(), Defined.of(it).views().get(0).id(), it.fromWindow());
    }

    /** The inverse of {@link ViewDefinition#formerOf}. */
    static Former of(String name, String text) {
      int at = text.indexOf('@');
      return new Former(
          name, HexFormat.fromHexDigitsToLong(text, 0, at), Long.parseLong(text.substring(at + 1)));
    }

    boolean countsTheSameAs(Former other) {
      return name.equals(other.name) && view == other.view;
    }
  }

  StoredDefinitions {
    views = new ArrayList<>(views);
    former = new ArrayList<>(Objects.requireNonNullElse(former, List.of()));
    unsettled = new ArrayList<>(Objects.requireNonNullElse(unsettled, List.of()));
  }

  static StoredDefinitions in(Documents.Document document) {
    return document.parse(
        StoredDefinitions.class, new StoredDefinitions(List.of(), List.of(), List.of()));
  }

  /** The definitions as readers get them. */
  Stream<ViewDefinition> withFormer() {
    return views.stream()
        .map(
            one ->
                one.withFormer(
                    former.stream()
                        .filter(it -> one.hasName(it.name, true))
                        .map(it -> ViewDefinition.formerOf(it.view, it.fromWindow))
                        .toList()));
  }

  /** Empty if it has none of that name. */
  Optional<ViewDefinition> remove(String name, boolean isObjective) {
    Optional<ViewDefinition> found =
        views.stream().filter(one -> one.hasName(name, isObjective)).findAny();
    found.ifPresent(views::remove);
    found.map(Former::of).filter(it -> !unsettled.remove(it) && isObjective).ifPresent(former::add);
    former.subList(0, Math.max(0, former.size() - MAX_FORMER)).clear();
    return found;
  }

  /**
   * It keeps the first window of whatever has counted the same events under its name.
   *
   * @return false if it keeps one that was confirmed
   */
  boolean put(ViewDefinition wanted) {
    wanted.former().stream()
        .map(text -> Former.of(wanted.name(), text))
        .filter(one -> !former.contains(one))
        .forEach(former::add);
    Former counted = Former.of(wanted);
    List<Former> unconfirmed = List.copyOf(unsettled);
    List<Former> same = new ArrayList<>();
    remove(wanted.name(), wanted.objective() != null).map(Former::of).ifPresent(same::add);
    same.addAll(former);
    same.removeIf(one -> !one.countsTheSameAs(counted) || unconfirmed.contains(one));
    former.removeAll(same);
    views.add(
        wanted
            .withFormer(List.of())
            .from(
                same.stream()
                    .mapToLong(Former::fromWindow)
                    .reduce(wanted.fromWindow(), Math::min)));
    return same.isEmpty();
  }

  /** The same, but a first window of its own holds only once it is {@linkplain #settle settled}. */
  void propose(ViewDefinition wanted) {
    if (put(wanted)) {
      unsettled.add(Former.of(wanted));
    }
  }

  /** No window from this one on had a result when the proposal was confirmed. */
  void settle(ViewDefinition proposed, long window) {
    if (unsettled.removeIf(Former.of(proposed)::countsTheSameAs)) {
      views.replaceAll(
          one ->
              one.hasName(proposed.name(), proposed.objective() != null)
                  ? one.from(Math.max(window, one.fromWindow()))
                  : one);
    }
  }
}
