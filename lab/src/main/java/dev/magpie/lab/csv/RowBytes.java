package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Event;

/** A valid row whose names are still UTF-8. A reader fills the same one again for each row. */
public final class RowBytes {
  /** Where a name lies. */
  public static final class Name {
    public byte[] bytes = {};
    public int offset;
    public int length;

    void set(byte[] array, int from, int to) {
      bytes = array;
      offset = from;
      length = to - from;
    }

    private void set(String name) {
      byte[] encoded = name.getBytes(UTF_8);
      set(encoded, 0, encoded.length);
    }
  }

  public final Name source = new Name();
  public final Name merchant = new Name();
  public final Name region = new Name();
  public long timeMs;
  public long latencyUs;
  public boolean failed;

  RowBytes set(EventCsv.Row row) {
    Event event = row.event();
    source.set(row.source());
    merchant.set(event.merchant());
    region.set(event.region());
    timeMs = event.timeMs();
    latencyUs = event.latencyUs();
    failed = event.failed();
    return this;
  }
}
