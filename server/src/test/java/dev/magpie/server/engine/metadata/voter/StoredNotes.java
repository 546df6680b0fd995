package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.contracts.cluster.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Edits a stopped founder's notes, for tests outside this package. */
public final class StoredNotes {
  private StoredNotes() {}

  /** As if the voter had stopped before it saved what nothing waits for. */
  public static void keepOnlyTheAdmission(Path dataDir) throws IOException {
    Path database = dataDir.resolve("voter");
    Attendance.Notes all = new Attendance(database).notes();
    ListFile.write(
        database.resolve("attendance"),
        List.of(new Attendance.Notes(List.of(), all.admission(), all.promises())));
  }

  public static void setSeats(Path dataDir, List<Seat> seats) throws IOException {
    ListFile.write(dataDir.resolve("voters"), seats);
  }

  /** As if the voter had promised that epoch in an election that came to nothing. */
  public static void promise(Path dataDir, long epoch) throws IOException {
    Path database = dataDir.resolve("voter");
    new Attendance(database).promise(new Attendance.Promise(epoch, 1), 0);
    Files.writeString(database.resolve("version-2/acceptedEpoch"), Long.toString(epoch));
  }
}
