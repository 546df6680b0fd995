package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.cli.e2e.ClientProcess.Counts;
import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The part of the conformance suite in which a client with a spool meets a scripted node. */
@EndToEnd(cores = 2)
class SpoolRulesIT {
  /** Longer than the five seconds after which 0.6.0 took a worker for dead. */
  private static final long STOP_MS = 8_000;

  private final Map<String, String> environment = new HashMap<>();
  private final StubNode node = new StubNode();
  private final List<ClientProcess> clients = new ArrayList<>();
  private final List<Event> recorded = new ArrayList<>();
  private int form = Batch.CODED_FORM;

  @TempDir(factory = SpoolIT.InMemory.class)
  Path spool;

  SpoolRulesIT() throws IOException {}

  @AfterEach
  void stop() throws Exception {
    for (ClientProcess client : clients) {
      client.kill();
    }
    node.close();
  }

  @ParameterizedTest
  @EnumSource
  void theNextProcessSendsASentBatchUnderItsNameAndNoWindowWaitsForIt(Language language)
      throws Exception {
    Batch sent = leaveASentBatch(language);
    node.received.clear();

    serve(node::save);
    ClientProcess next = start(language);
    eventually(() -> assertThat(spool).as("no file, folder or lock is left").isEmptyDirectory());
    awaitDrained(next, Counts.onlySaved(20));

    assertThat(withEvents())
        .isNotEmpty()
        .allMatch(batch -> batch.retryInfo().comesFromSpool() && batch.retryInfo().backlog() == 0);
    assertSameTries(sent);
    assertSavedOnce();
    assertThat(files()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void soItDoesBeforeTheUpgradeIsFinalized(Language language) throws Exception {
    form = Batch.CODED_FORM - 1;
    theNextProcessSendsASentBatchUnderItsNameAndNoWindowWaitsForIt(language);
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatIsTooOldToTellIsUnknownAndTakesNoOtherName(Language language) throws Exception {
    Batch sent = leaveASentBatch(language);

    serve(
        batch ->
            batch.id().equals(sent.id())
                ? StubNode.refuse(batch, Refusal.TOO_OLD, "sequence")
                : node.save(batch));
    awaitDrained(start(language), new Counts(20 - sent.size(), 0, 0, 0, 0, sent.size()));

    recorded.removeAll(sent.events());
    assertSavedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void theEventsOfAWithdrawnBatchTakeANewName(Language language) throws Exception {
    Batch sent = leaveASentBatch(language);

    serve(
        batch ->
            batch.id().equals(sent.id())
                ? StubNode.refuse(batch, Refusal.TOO_OLD, Batch.WITHDRAWN)
                : node.save(batch));
    awaitDrained(start(language), Counts.onlySaved(20));

    assertSavedOnce();
    assertThat(files()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void spooledEventsThatAreSentFromMemoryHaveTheirNameOnDiskFirst(Language language)
      throws Exception {
    ClientProcess client = start(language);
    record(client, 20);
    eventually(() -> assertThat(client.spooled()).isEqualTo(20));
    assertThat(client.stats().pending()).isZero();
    List<Boolean> named = new CopyOnWriteArrayList<>();
    serve(
        batch -> {
          if (batch.size() > 0) {
            named.add(isOnDisk(batch.id()));
          }
          return null;
        });
    eventually(() -> assertThat(named).isNotEmpty());
    client.kill();
    Batch sent = withEvents().get(0);

    serve(node::save);
    awaitDrained(start(language), Counts.onlySaved(20));

    assertThat(named).containsOnly(true);
    assertSameTries(sent);
    assertSavedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void anOutageThatOverflowsTheBufferLosesNothingAndAffirmsNothingFalse(Language language)
      throws Exception {
    ClientProcess client = overflow(language);

    serve(node::save);
    awaitDrained(client, Counts.onlySaved(2000));

    assertSavedOnce();
    List<Batch> live = node.received.stream().filter(b -> !b.retryInfo().comesFromSpool()).toList();
    long firstLateMs =
        withEvents().stream()
            .filter(batch -> batch.retryInfo().comesFromSpool())
            .mapToLong(Batch::earliestMs)
            .min()
            .orElseThrow();
    List<Long> numbers =
        live.stream().map(batch -> batch.id().sequence()).distinct().sorted().toList();
    assertThat(live)
        .as("a watermark passes the backlog only after a gap")
        .filteredOn(batch -> batch.retryInfo().watermarkMs() > firstLateMs)
        .isNotEmpty()
        .allMatch(batch -> batch.id().sequence() > numbers.indexOf(batch.id().sequence()));
  }

  @ParameterizedTest
  @EnumSource
  void aFullSpoolKeepsToItsLimitAndWhatDoesNotFitIsDropped(Language language) throws Exception {
    ClientProcess client = start(language, ClientProcess.USUAL_BUFFER, 4096, spool);
    record(client, 10);
    eventually(() -> assertThat(client.spooled()).isEqualTo(10));
    record(client, 10);

    assertThat(client.closeWithin(1000)).isEqualTo(new Counts(0, 0, 10, 0, 0, 0));
    assertThat(files()).hasSize(1);
    serve(node::save);
    awaitDrained(start(language), Counts.onlySaved(10));
    assertThat(node.saved()).containsExactlyInAnyOrderElementsOf(recorded.subList(0, 10));
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedFileCostsOnlyItsOwnEvents(Language language) throws Exception {
    ClientProcess client = start(language);
    record(client, 10);
    eventually(() -> assertThat(client.spooled()).isEqualTo(10));
    Path damaged = files().get(0);
    record(client, 15);
    assertThat(client.closeWithin(Eventually.LIMIT_MS)).isEqualTo(Counts.onlySaved(0));
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[bytes.length / 2] ^= 1;
    Files.write(damaged, bytes);

    serve(node::save);
    awaitDrained(start(language), new Counts(15, 0, 10, 0, 0, 0));

    assertThat(node.saved()).containsExactlyInAnyOrderElementsOf(recorded.subList(10, 25));
  }

  @ParameterizedTest
  @EnumSource
  void aClientWhoseDiskIsMissingWorksAsWithoutASpoolAndUsesItOnceItIsBack(Language language)
      throws Exception {
    Path mount = Files.createFile(spool.resolve("mount"));
    ClientProcess client = start(language, 1000, 1 << 20, mount.resolve("spool"));
    serve(node::save);
    record(client, 10);
    assertThat(client.flush()).isEqualTo(Counts.onlySaved(10));
    node.turnAway();
    // With the buffer over half full, it tries the disk at once.
    record(client, 800);
    int tries = node.turnedAway.get();
    eventually(() -> assertThat(node.turnedAway).hasValueGreaterThan(tries + 8));
    assertThat(client.stats()).isEqualTo(new Counts(10, 800, 0, 0, 0, 0));

    Files.delete(mount);
    eventually(() -> assertThat(client.spooled()).isEqualTo(800));
    serve(node::save);
    awaitDrained(client, Counts.onlySaved(810));

    assertSavedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aWorkerThatIsStoppedKeepsItsFiles(Language language) throws Exception {
    ClientProcess stopped = start(language);
    Batch sent = spoolASentBatch(stopped);
    stopped.signal("STOP");
    ClientProcess other = start(language);
    serve(batch -> withdrawOnly(sent, batch));
    // This is the stop.
    Thread.sleep(STOP_MS);
    assertThat(other.spooled()).isZero();

    stopped.signal("CONT");

    awaitDrained(stopped, Counts.onlySaved(10));
    awaitDrained(other, Counts.onlySaved(0));
    assertSavedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aStoppedWorkerOfTheLastReleaseLosesNothingToThisOne(Language language) throws Exception {
    assumeTrue(Files.exists(ClientProcess.LAST_RELEASE), "the last release is not built");
    ClientProcess old =
        start(
            ClientProcess.ofCheckout(
                ClientProcess.LAST_RELEASE, command(language, "", ClientProcess.USUAL_BUFFER)));
    Batch sent = spoolASentBatch(old);
    record(old, 10);
    eventually(() -> assertThat(old.spooled()).isEqualTo(20));
    old.signal("STOP");
    try (StubNode away = new StubNode()) {
      ProcessBuilder command = command(language, "", ClientProcess.USUAL_BUFFER);
      command.command().replaceAll(word -> word.replace(node.url(), away.url()));
      ClientProcess cutOff = start(command);
      eventually(() -> assertThat(cutOff.spooled()).isEqualTo(20));

      old.signal("CONT");
      serve(batch -> withdrawOnly(sent, batch));
      eventually(() -> assertThat(node.saved()).containsAll(sent.events()));
      cutOff.kill();
    }

    start(language);
    eventually(() -> assertThat(files()).isEmpty());
    assertSavedOnce();
  }

  /** Each has a batch of ten that was sent, and one that was not. */
  @ParameterizedTest
  @CsvSource({"JAVA,true", "JAVA,false", "PYTHON,true", "PYTHON,false", "NODE,true", "NODE,false"})
  void aSpoolOfRelease060IsDrained(Language language, boolean hadClosed) throws Exception {
    SpoolFiles.copy(
        Path.of("src/test/resources/spool-0.6.0", language.name().toLowerCase(Locale.ROOT)), spool);
    Path sent =
        files().stream().filter(file -> file.toString().endsWith(".sent")).findAny().orElseThrow();
    if (hadClosed) {
      Files.setLastModifiedTime(sent.getParent(), FileTime.fromMillis(0));
    }
    for (int i = 0; i < 20; i++) {
      recorded.add(
          new Event(1000 + i, "acct_" + i % 3, i % 2 == 0 ? "eu" : "us", i, i == 7)
              .describedBy(Labels.of(Map.of("status", "20" + i % 2)), new Amount(100L * i, "USD")));
    }

    serve(node::save);
    awaitDrained(start(language), Counts.onlySaved(20));

    assertSavedOnce();
    assertThat(withEvents())
        .anyMatch(
            batch -> sent.toString().contains(nameOnDisk(batch.id()) + batch.retryInfo().madeMs()));
    assertThat(files()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void filesGoOnlyToTheClusterThatWasNamedOrHadGreeted(Language language) throws Exception {
    leaveASentBatch(language);
    ClientProcess named = start(command(language, "ours", ClientProcess.USUAL_BUFFER));
    record(named, 10);
    named.closeWithin(Eventually.LIMIT_MS);
    named.exit();
    node.received.clear();

    node.serve(() -> StubNode.greeting("theirs", 0), node::save);
    ClientProcess theirs = start(language);
    assertThat(theirs.record("theirs", "eu", 1, false)).isTrue();
    assertThat(theirs.flush()).isEqualTo(Counts.onlySaved(1));
    awaitDrained(theirs, Counts.onlySaved(1));
    assertThat(withEvents()).allMatch(batch -> batch.size() == 1);

    serve(node::save);
    awaitDrained(start(language), Counts.onlySaved(30));
    assertThat(node.saved()).containsAll(recorded).hasSize(31);
  }

  @ParameterizedTest
  @EnumSource
  void anotherUsersFilesAreLeftAloneAndReported(Language language, @TempDir Path logs)
      throws Exception {
    assumeTrue(Files.getAttribute(spool, "unix:uid").equals(0), "it needs root");
    leaveASentBatch(language);
    List<Path> left = files();
    Files.setAttribute(left.get(0).getParent(), "unix:uid", 65534);
    serve(node::save);

    ClientProcess client = startWithLog(language, logs.resolve("log"));

    eventually(
        () ->
            assertThat(logs.resolve("log"))
                .content()
                .contains(left.get(0).getParent() + ", since they belong to the user"));
    awaitDrained(client, Counts.onlySaved(0));
    assertThat(files()).isEqualTo(left);
  }

  @ParameterizedTest
  @EnumSource
  void aSpoolThatCannotBeSyncedIsReportedAtTheStart(Language language, @TempDir Path folder)
      throws Exception {
    environment.putAll(disk(folder, 3, SteppingDisk.EIO).environment());
    serve(node::save);

    startWithLog(language, folder.resolve("log"));

    eventually(() -> assertThat(folder.resolve("log")).content().contains("its spool", "error"));
  }

  @ParameterizedTest
  @EnumSource
  void aFileSystemThatCannotSyncFoldersServes(Language language, @TempDir Path folder)
      throws Exception {
    environment.putAll(disk(folder, 1, SteppingDisk.EINVAL).onlyForFolders().environment());

    theNextProcessSendsASentBatchUnderItsNameAndNoWindowWaitsForIt(language);
  }

  @ParameterizedTest
  @EnumSource
  void aDiskThatHasNoRoomForALockIsDrained(Language language, @TempDir Path folder)
      throws Exception {
    Batch sent = leaveASentBatch(language);
    environment.putAll(disk(folder, 1, SteppingDisk.ENOSPC).onlyForLocks().environment());

    serve(node::save);
    awaitDrained(start(language), Counts.onlySaved(20));

    assertSameTries(sent);
    assertSavedOnce();
    assertThat(files()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aDiskThatHangsCostsNoEventAndKeepsNoProcessFromEnding(
      Language language, @TempDir Path folder) throws Exception {
    SteppingDisk disk = disk(folder, 2, SteppingDisk.WAITS);
    environment.putAll(disk.environment());
    ClientProcess client = start(language, 1000, 1 << 20, spool);
    // With the buffer over half full, it turns to the disk at once.
    record(client, 800);
    int tries = node.turnedAway.get();
    eventually(() -> assertThat(disk.hasStruck() && node.turnedAway.get() > tries + 8).isTrue());

    serve(node::save);

    awaitDrained(client, Counts.onlySaved(800));
    assertSavedOnce();
    disk.mend();
  }

  @ParameterizedTest
  @EnumSource
  void eventsWhoseFileWasDeletedAreSentFromMemory(Language language) throws Exception {
    ClientProcess client = start(language);
    record(client, 10);
    eventually(() -> assertThat(client.spooled()).isEqualTo(10));
    Files.delete(files().get(0));

    serve(node::save);

    awaitDrained(client, Counts.onlySaved(10));
    assertSavedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aFlushWaitsForTheEventsThatOnlyFilesHave(Language language) throws Exception {
    ClientProcess client = overflow(language);

    serve(node::save);

    assertThat(client.flush()).isEqualTo(Counts.onlySaved(2000));
    assertSavedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatTakesBatchesAndGivesNoReceiptFillsNoBuffer(Language language) throws Exception {
    serve(batch -> new Reply.Held(null, 60_000));
    ClientProcess client = overflow(language);

    serve(node::save);

    awaitDrained(client, Counts.onlySaved(2000));
    assertSavedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void processesThatCloseAtOnceDrainTheSpool(Language language) throws Exception {
    leaveASentBatch(language);
    serve(node::save);

    eventually(
        () -> {
          ClientProcess job = start(language);
          job.closeWithin(Eventually.LIMIT_MS);
          job.exit();
          assertThat(files()).isEmpty();
        });

    assertSavedOnce();
  }

  /**
   * The first events are only in files by then, and the last also in memory. A client sends those
   * from their files too if the disk takes over a second, so it may need another round to show the
   * way from memory. The dates must be right in every round.
   */
  @ParameterizedTest
  @EnumSource(names = {"PYTHON", "NODE"})
  void theFirstGreetingCorrectsTheDatesOfSpooledEvents(Language language) throws Exception {
    long beganMs = System.currentTimeMillis();
    for (int round = 1; round <= 3 && !hasComeFromMemory(); round++) {
      node.turnAway();
      spoolByAWrongClockAndSend(language);

      long endedMs = System.currentTimeMillis();
      long tookMs = endedMs - beganMs;
      assertThat(node.saved())
          .hasSize(90 * round)
          .containsAll(recorded)
          .allMatch(event -> Math.abs(event.timeMs() - endedMs) < 2 * tookMs);
    }

    assertThat(withEvents())
        .extracting(batch -> batch.retryInfo().comesFromSpool())
        .contains(true, false);
  }

  private boolean hasComeFromMemory() {
    return withEvents().stream().anyMatch(batch -> !batch.retryInfo().comesFromSpool());
  }

  private void spoolByAWrongClockAndSend(Language language) throws Exception {
    ProcessBuilder command = ClientProcess.command(language, node.url(), "", 100, 3_600_000);
    command.environment().put("DRIVER_SPOOL", spool.toString());
    ClientProcess client = start(command);
    for (int count = 30; count <= 90; count += 30) {
      for (int i = 1; i < 30; i++) {
        assertThat(client.record("now", "eu", i, false)).isTrue();
      }
      record(client, 1);
      int all = count;
      eventually(() -> assertThat(client.spooled()).isEqualTo(all));
    }

    serve(node::save);
    awaitDrained(client, Counts.onlySaved(90));
  }

  @ParameterizedTest
  @EnumSource
  void whatWasSpooledForAWrongAddressIsSentOnceThatIsCorrected(Language language) throws Exception {
    leaveFilesForAnotherAddress(language);

    serve(node::save);
    awaitDrained(start(language), Counts.onlySaved(10));

    assertSavedOnce();
  }

  /** The client sees just what it sees in the test above, so both cannot pass. */
  @Test
  @ExpectedToFail(
      value = "Files from before the first greeting do not say which cluster they are for",
      withExceptions = AssertionError.class)
  void whatWasSpooledForAClusterThatNeverGreetedGoesToNoOther() throws Exception {
    leaveFilesForAnotherAddress(Language.PYTHON);

    sendOneAndWhateverIsLeft();

    assertThat(node.saved()).doesNotContainAnyElementsOf(recorded);
  }

  @Test
  @ExpectedToFail(
      value = "A copy of a file that was not sent yet looks like a file that was never sent",
      withExceptions = AssertionError.class)
  void aFileThatIsRestoredFromACopyCountsOnce(@TempDir Path backup) throws Exception {
    leaveFilesForAnotherAddress(Language.PYTHON);
    SpoolFiles.copy(spool, backup);
    sendOneAndWhateverIsLeft();

    SpoolFiles.copy(backup, spool);
    sendOneAndWhateverIsLeft();

    assertThat(node.saved()).containsOnlyOnceElementsOf(recorded);
  }

  /** Of ten events. Nothing has answered there. */
  private void leaveFilesForAnotherAddress(Language language) throws Exception {
    try (StubNode away = new StubNode()) {
      ProcessBuilder command = command(language, "", ClientProcess.USUAL_BUFFER);
      command.command().replaceAll(word -> word.replace(node.url(), away.url()));
      ClientProcess client = start(command);
      record(client, 10);
      client.closeWithin(Eventually.LIMIT_MS);
      client.exit();
    }
  }

  private void sendOneAndWhateverIsLeft() throws Exception {
    serve(node::save);
    ClientProcess client = start(Language.PYTHON);
    client.record("own", "eu", 1, false);
    client.flush();
    eventually(() -> assertThat(files()).isEmpty());
    client.closeWithin(Eventually.LIMIT_MS);
    client.exit();
  }

  /** With 2,000 events spooled, which is twice its buffer. */
  private ClientProcess overflow(Language language) throws Exception {
    ClientProcess client = start(language, 1000, 1 << 20, spool);
    while (recorded.size() < 2000) {
      record(client, 400);
      eventually(() -> assertThat(client.spooled()).isEqualTo(recorded.size()));
    }
    return client;
  }

  /** Of ten events. The node is then away. */
  private Batch spoolASentBatch(ClientProcess client) throws Exception {
    record(client, 10);
    serve(batch -> null);
    eventually(() -> assertThat(withEvents()).isNotEmpty());
    node.turnAway();
    eventually(() -> assertThat(client.spooled()).isEqualTo(10));
    return withEvents().get(0);
  }

  private Reply withdrawOnly(Batch sent, Batch batch) {
    return batch.id().equals(sent.id())
        ? StubNode.refuse(batch, Refusal.TOO_OLD, Batch.WITHDRAWN)
        : node.save(batch);
  }

  private SteppingDisk disk(Path folder, int fromStep, int errorNumber) throws Exception {
    return new SteppingDisk(SteppingDisk.buildIn(folder), spool, folder, fromStep, errorNumber);
  }

  /** Of twenty events, which a closed client has left. It has had no answer. */
  private Batch leaveASentBatch(Language language) throws Exception {
    ClientProcess client = start(language);
    record(client, 10);
    serve(batch -> null);
    eventually(() -> assertThat(withEvents()).isNotEmpty());
    node.turnAway();
    record(client, 10);
    assertThat(client.closeWithin(Eventually.LIMIT_MS)).isEqualTo(Counts.onlySaved(0));
    assertThat(client.spooled()).isEqualTo(20);
    client.exit();
    assertThat(node.received).noneMatch(batch -> batch.retryInfo().watermarkMs() == Long.MAX_VALUE);
    return withEvents().get(0);
  }

  private void serve(StubNode.Script script) throws IOException {
    node.serve(
        () ->
            new Reply.Greeting(
                StubNode.WINDOW_MS, List.of(), System.currentTimeMillis(), "ours", 0, form),
        script);
  }

  private ClientProcess start(Language language) throws IOException {
    return start(language, ClientProcess.USUAL_BUFFER, 1 << 20, spool);
  }

  private ClientProcess start(Language language, int bufferEvents, long spoolBytes, Path folder)
      throws IOException {
    ProcessBuilder command = command(language, "", bufferEvents);
    command.environment().put("DRIVER_SPOOL", folder.toString());
    command.environment().put("DRIVER_SPOOL_BYTES", "" + spoolBytes);
    return start(command);
  }

  private ClientProcess startWithLog(Language language, Path log) throws IOException {
    return start(ClientProcess.loggingTo(log, command(language, "", ClientProcess.USUAL_BUFFER)));
  }

  private ProcessBuilder command(Language language, String cluster, int bufferEvents) {
    ProcessBuilder command = ClientProcess.command(language, node.url(), cluster, bufferEvents, 0);
    command.environment().putAll(environment);
    command.environment().put("DRIVER_SPOOL", spool.toString());
    return command;
  }

  private ClientProcess start(ProcessBuilder command) throws IOException {
    ClientProcess client = new ClientProcess(command);
    clients.add(client);
    return client;
  }

  private void record(ClientProcess client, int count) throws IOException {
    for (int i = 0; i < count; i++) {
      String region = i % 2 == 0 ? "eu" : "us";
      Event event = new Event(System.currentTimeMillis(), "acct_5d8b", region, recorded.size());
      client.record(List.of(event));
      recorded.add(event);
    }
  }

  private static void awaitDrained(ClientProcess client, Counts expected) throws Exception {
    eventually(() -> assertThat(client.stats()).isEqualTo(expected));
    assertThat(client.spooled()).isZero();
    assertThat(client.closeWithin(Eventually.LIMIT_MS)).isEqualTo(expected);
    client.exit();
  }

  private void assertSavedOnce() {
    assertThat(node.saved()).containsExactlyInAnyOrderElementsOf(recorded);
  }

  /** A cluster would take the next process's try for a retry. */
  private void assertSameTries(Batch sent) {
    assertThat(node.received)
        .filteredOn(batch -> batch.id().equals(sent.id()) && batch.retryInfo().comesFromSpool())
        .isNotEmpty()
        .allMatch(batch -> batch.retryInfo().digest() == sent.retryInfo().digest())
        .allMatch(batch -> batch.retryInfo().madeMs() == sent.retryInfo().madeMs());
    assertThat(sent.id().session()).startsWith(BatchId.SPOOLING);
  }

  private List<Batch> withEvents() {
    return node.received.stream().filter(batch -> batch.size() > 0).toList();
  }

  private boolean isOnDisk(BatchId id) {
    return files().stream().anyMatch(file -> file.toString().contains(nameOnDisk(id)));
  }

  private static String nameOnDisk(BatchId id) {
    return id.session().substring(BatchId.SPOOLING.length()) + "." + id.sequence() + ".";
  }

  private List<Path> files() {
    return SpoolFiles.in(spool);
  }
}
