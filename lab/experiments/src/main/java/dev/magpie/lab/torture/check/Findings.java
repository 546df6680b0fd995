package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Promise;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What is known about each promise. A promise passes only if something was checked. */
public final class Findings {
  private static final int EXAMPLES = 8;

  /** From best to worst. */
  public enum Grade {
    PASS,
    UNKNOWN,
    FAIL
  }

  /**
   * The judgement on one promise.
   *
   * @param checked how many events, answers or windows bore it out
   * @param examples the first violations, or else the first reasons for doubt
   */
  public record Finding(Grade grade, long checked, long violations, List<String> examples) {}

  private static final class Notes {
    long checked;
    long violations;
    final List<String> broken = new ArrayList<>();
    final Set<String> doubts = new LinkedHashSet<>();
  }

  private final Map<Promise, Notes> notes = new EnumMap<>(Promise.class);

  void checked(Promise promise, long count) {
    notesOn(promise).checked += count;
  }

  void broken(Promise promise, String what) {
    if (notesOn(promise).violations++ < EXAMPLES) {
      notesOn(promise).broken.add(what);
    }
  }

  void cannotTell(Promise promise, String why) {
    if (notesOn(promise).doubts.size() < EXAMPLES) {
      notesOn(promise).doubts.add(why);
    }
  }

  /** Turns the violations so far into doubts. The promise then neither passes nor fails. */
  void doubt(Promise promise, String why) {
    Notes on = notesOn(promise);
    on.doubts.add(why);
    on.doubts.addAll(on.broken);
    on.broken.clear();
    on.violations = 0;
  }

  void cannotTellAny(String why) {
    for (Promise promise : Promise.values()) {
      cannotTell(promise, why);
    }
  }

  Map<Promise, Finding> all() {
    Map<Promise, Finding> all = new EnumMap<>(Promise.class);
    for (Promise promise : Promise.values()) {
      Notes on = notesOn(promise);
      List<String> doubts =
          on.checked == 0 && on.doubts.isEmpty()
              ? List.of("nothing bears on it")
              : List.copyOf(on.doubts);
      Grade grade = on.violations > 0 ? Grade.FAIL : doubts.isEmpty() ? Grade.PASS : Grade.UNKNOWN;
      List<String> examples = List.copyOf(grade == Grade.FAIL ? on.broken : doubts);
      all.put(promise, new Finding(grade, on.checked, on.violations, examples));
    }
    return all;
  }

  private Notes notesOn(Promise promise) {
    return notes.computeIfAbsent(promise, first -> new Notes());
  }
}
