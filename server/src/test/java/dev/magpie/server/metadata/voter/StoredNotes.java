package dev.magpie.server.metadata.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Edits a stopped founder's attendance, for tests outside this package. */
public final class StoredNotes {
  private StoredNotes() {}

  /** As if the voter had stopped before it saved what nothing waits for. */
  public static void keepOnlyTheAdmission(Path dataDir) throws IOException {
    Path database = dataDir.resolve("voter");
    Attendance.Admission admission = new Attendance(database).notes().admission();
    ListFile.write(
        database.resolve("attendance"), List.of(new Attendance.Notes(List.of(), admission)));
  }
}
