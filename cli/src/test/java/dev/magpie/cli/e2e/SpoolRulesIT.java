package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.e2e.ClientProcess.Counts;
import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The part of the conformance suite in which a client with a spool meets a scripted node. */
@EndToEnd(cores = 2)
class SpoolRulesIT {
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
    awaitDrained(start(language), Counts.onlySaved(20));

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
    ClientProcess client = start(language, 1000, 1 << 20, spool);
    while (recorded.size() < 2000) {
      record(client, 400);
      eventually(() -> assertThat(client.spooled()).isEqualTo(recorded.size()));
    }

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
    ProcessBuilder command = ClientProcess.command(language, node.url(), "", bufferEvents, 0);
    command.environment().put("DRIVER_SPOOL", folder.toString());
    command.environment().put("DRIVER_SPOOL_BYTES", "" + spoolBytes);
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
    String name = id.session().substring(BatchId.SPOOLING.length()) + "." + id.sequence() + ".";
    return files().stream().anyMatch(file -> file.toString().contains(name));
  }

  private List<Path> files() {
    return SpoolFiles.in(spool);
  }
}
