package dev.magpie.lab.torture.check;

import dev.magpie.lab.load.Part;
import dev.magpie.lab.load.Timings;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.torture.history.RecordReader;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Judges the records of one run. Where it cannot tell it says so; it never passes by default. */
public final class Checker {
  /** The figures and verdicts, and what the report draws. */
  public record Judgement(RunFigures figures, RunTimeline timeline) {}

  private final Findings findings = new Findings();
  private final ReceiptCheck receipts = new ReceiptCheck(findings);
  private final ReadCheck reads = new ReadCheck(findings);
  private final CutShortCheck marks = new CutShortCheck(findings);
  private final Map<Integer, Fact.Began> beginnings = new TreeMap<>();
  private final Map<Integer, Fact.Ended> ends = new TreeMap<>();
  private final List<Fact.Second> seconds = new ArrayList<>();
  private final List<Fact.Status> statuses = new ArrayList<>();
  private final List<Fact.Fault> faults = new ArrayList<>();
  private final List<Fact.Exited> exits = new ArrayList<>();
  private final List<Fact.ClockStepped> steps = new ArrayList<>();
  private @Nullable EventCheck events;
  private long abandonedBatches;
  private long endMs;

  public static Judgement check(List<Path> records, List<Fact.Fault> outsideFaults)
      throws IOException {
    Checker checker = new Checker();
    checker.faults.addAll(outsideFaults);
    try {
      RecordReader.read(records, checker::add);
    } catch (IOException damaged) {
      checker.findings.cannotTellAny("a record cannot be read: " + damaged.getMessage());
    }
    return checker.finish();
  }

  /** Each record's facts must come in their own order. */
  public void add(Fact fact, int record) {
    endMs = Math.max(endMs, fact.atMs());
    if (fact instanceof Fact.Began began) {
      beginnings.put(record, began);
      events = events == null ? new EventCheck(began.settings(), findings) : events;
    } else if (fact instanceof Fact.Acknowledged acknowledged) {
      events().add(acknowledged);
    } else if (fact instanceof Fact.Numbered numbered) {
      marks.add(numbered);
    } else if (fact instanceof Fact.HeldUp heldUp) {
      marks.add(heldUp);
    } else if (fact instanceof Fact.SlowClock slow) {
      marks.add(slow);
    } else if (fact instanceof Fact.SlowEvents slow) {
      marks.add(slow);
    } else if (fact instanceof Fact.Redated redated) {
      marks.add(redated);
    } else if (fact instanceof Fact.Replayed replayed) {
      events().add(replayed);
    } else if (fact instanceof Fact.Expired expired) {
      events().add(expired);
    } else if (fact instanceof Fact.Reused reused) {
      receipts.add(reused);
    } else if (fact instanceof Fact.Exited exit) {
      exits.add(exit);
    } else if (fact instanceof Fact.ClockStepped step) {
      steps.add(step);
    } else if (fact instanceof Fact.Refused refused) {
      events().add(refused);
    } else if (fact instanceof Fact.Unanswered unanswered) {
      events().add(unanswered);
      abandonedBatches += unanswered.abandoned() ? 1 : 0;
    } else if (fact instanceof Fact.Posted posted) {
      receipts.add(posted);
    } else if (fact instanceof Fact.Read read) {
      reads.add(read, record);
      marks.add(read);
      events().add(read);
    } else if (fact instanceof Fact.Audited audited) {
      reads.add(audited);
    } else if (fact instanceof Fact.Second second) {
      seconds.add(second);
    } else if (fact instanceof Fact.Status status) {
      statuses.add(status);
    } else if (fact instanceof Fact.Fault fault) {
      faults.add(fault);
    } else if (fact instanceof Fact.Trouble trouble && trouble.broken()) {
      findings.broken(trouble.promise(), trouble.what());
    } else if (fact instanceof Fact.Trouble trouble) {
      findings.cannotTell(trouble.promise(), trouble.what());
    } else if (fact instanceof Fact.Ended ended) {
      ends.put(record, ended);
    }
  }

  public Judgement finish() {
    EventCheck eventCheck = events();
    Fact.Began began = Collections.min(beginnings.values(), Comparator.comparing(Fact.Began::atMs));
    Layout layout = began.settings().layout();
    long first = layout.windowOf(began.atMs());
    long last = ends.values().stream().mapToLong(Fact.Ended::lastWindow).max().orElse(first);
    boolean ended = ends.size() == beginnings.size();
    if (!ended) {
      findings.cannotTellAny("a record has no end");
    }
    List<Part> parts =
        beginnings.values().stream()
            .map(Fact.Began::part)
            .filter(part -> part.number() > 0)
            .toList();
    boolean allParts =
        !parts.isEmpty()
            && Set.copyOf(parts).size() == parts.size()
            && parts.stream().allMatch(part -> part.count() == parts.size());
    if (!allParts) {
      findings.cannotTellAny("these are not all the parts of one run: " + parts);
    }
    eventCheck.finish(first, last, ended && allParts);
    reads.finish(first, last);
    faults.sort(Comparator.comparing(Fact.Fault::atMs));
    RunTimeline timeline =
        new RunTimeline(
            began.settings(),
            began.atMs(),
            endMs,
            windows(layout, first),
            seconds,
            statuses,
            faults);
    marks.finish(timeline, last);
    if (ended) {
      new ProgressCheck(timeline, findings).check(last, abandonedBatches);
    }
    // A step of the clock explains why the cluster was late, but never why a node exited.
    for (Fact.ClockStepped step : steps) {
      findings.doubt(Promise.RESUMES, "the recorder's own clock stepped by " + step.byMs() + " ms");
    }
    for (Fact.Exited exit : exits) {
      findings.broken(
          Promise.RESUMES, exit.node() + " exited by itself, with status " + exit.status());
    }
    return new Judgement(figuresOf(began.seed(), timeline), timeline);
  }

  private EventCheck events() {
    if (events == null) {
      throw new IllegalArgumentException("the record has no beginning");
    }
    return events;
  }

  /** A window is published by the time that a later one is shown, even if it was read later. */
  private List<RunTimeline.Window> windows(Layout layout, long first) {
    List<RunTimeline.Window> windows = new ArrayList<>();
    long shownMs = Long.MAX_VALUE;
    for (Fact.Read read : reads.firstReads().tailMap(first, true).descendingMap().values()) {
      Fact.Shown shown = Objects.requireNonNull(read.shown());
      shownMs = Math.min(shownMs, read.atMs());
      long windowEndMs = layout.endOf(shown.window());
      if (shownMs < windowEndMs - layout.windowMs()) {
        findings.broken(
            Promise.IN_ORDER, "window " + shown.window() + " was shown before it began");
      }
      windows.add(
          new RunTimeline.Window(shown.window(), windowEndMs, shownMs, shown.missingShards() == 0));
    }
    Collections.reverse(windows);
    return windows;
  }

  private RunFigures figuresOf(long seed, RunTimeline timeline) {
    Histogram freshness = Timings.histogram();
    timeline.windows().forEach(window -> freshness.recordValue(Math.max(0, window.freshnessMs())));
    Histogram ackTimes = Timings.histogram();
    for (Fact.Ended ended : ends.values()) {
      try {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(ended.ackMs()));
        ackTimes.add(Histogram.decodeFromCompressedByteBuffer(bytes, 0));
      } catch (DataFormatException e) {
        findings.cannotTellAny("a record's end is damaged: " + e.getMessage());
      }
    }
    long saved = seconds.stream().mapToLong(Fact.Second::saved).sum();
    Map<Promise, Findings.Finding> promises = findings.all();
    Findings.Grade worst =
        Collections.max(promises.values().stream().map(Findings.Finding::grade).toList());
    return new RunFigures(
        worst == Findings.Grade.PASS,
        worst,
        seed,
        (timeline.endMs() - timeline.startMs()) / 1000,
        faults.size(),
        saved,
        ends.values().stream().mapToLong(Fact.Ended::dropped).sum(),
        events().unansweredBatches(),
        seconds.stream().mapToLong(Fact.Second::redated).sum() / (double) Math.max(1, saved),
        timeline.windows().size(),
        timeline.windows().stream().filter(window -> !window.complete()).count(),
        events().expiredWindows(),
        Timings.of(freshness),
        Timings.of(ackTimes),
        seconds.stream().mapToLong(Fact.Second::silenceMs).max().orElse(0),
        timeline.takeovers(timeline.startMs(), timeline.endMs()),
        promises);
  }
}
