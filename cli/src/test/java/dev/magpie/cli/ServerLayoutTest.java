package dev.magpie.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.magpie.server.runtime.Peers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the server's folders to the map in docs/architecture.md. */
class ServerLayoutTest {
  private static final JavaClasses SERVER =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.magpie.server");

  @Test
  void foldersFormNoCyclesWithTheirSubfoldersCountedIn() {
    slices().matching("dev.magpie.server.(*)..").should().beFreeOfCycles().check(SERVER);
  }

  /** Whatever it reached there, the simulation could not replace. */
  @Test
  void protocolLogicKeepsOffTheRealWorld() {
    noClasses()
        .that()
        .resideInAnyPackage(folders("ingest shard fold publish rollup placement takeover time"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(folders("api config metadata net node security storage"))
        .check(SERVER);
  }

  /**
   * A request travels under its class's name, without the package. So no two may share one, and to
   * rename one is to raise {@code Version.FORMAT}. A new one is simply added here.
   */
  @Test
  void requestsKeepTheirNames() {
    assertThat(
            SERVER.stream()
                .filter(type -> type.isAssignableTo(Peers.Request.class) && !type.isInterface())
                .map(type -> type.getName().substring(type.getPackageName().length() + 1)))
        .containsExactlyInAnyOrder(
            """
            Archive$CountBlocks ClusterClock$TimeQuery Forward Groups$SavedQuery
            Groups$SealedQuery LeaderFitness$Probe LogKeeper$Offer GiveUp$Checkup
            NodeFold$Fetch NodeFold$StandIn Pings$Ping Pings$PingFor Presence$IsRunning
            ResultFeed$Confirm ResultFeed$Follow SeatKeeper$TakeSeat SecondRound$Ask Standing$Ask
            StatusSurvey$ReportQuery Weigher$Count
            """
                .split("\\s+"));
  }

  private static String[] folders(String names) {
    return Stream.of(names.split(" "))
        .map(name -> "dev.magpie.server." + name + "..")
        .toArray(String[]::new);
  }
}
