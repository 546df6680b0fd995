package dev.magpie.peer.flink;

import dev.magpie.peer.wire.Input;
import java.util.function.LongFunction;

/** The two jobs: what a Kafka record holds, and how it is summarised. */
enum Method {
  /** A record for each event, summarised by DataSketches. */
  EVENTS {
    @Override
    void read(byte[] record, long timeMs, LongFunction<Part> partAt) {
      Input in = new Input(record);
      ((Sketches) partAt.apply(timeMs)).add(in.name(), in.name(), in.number());
    }

    @Override
    Part part() {
      return new Sketches();
    }

    @Override
    Total total() {
      return new Sketches();
    }
  },

  /** A record for each batch of a source, summarised by hand without an object for any event. */
  BATCHES {
    @Override
    void read(byte[] record, long newestMs, LongFunction<Part> partAt) {
      Input in = new Input(record);
      String[] regions = new String[in.size()];
      for (int i = 0; i < regions.length; i++) {
        regions[i] = in.name();
      }
      for (long timeMs = 0; in.hasMore(); ) {
        int length = in.size();
        int merchant = in.skip(length);
        String region = regions[in.size()];
        timeMs += in.number();
        ((Kernel) partAt.apply(timeMs)).add(record, merchant, length, region, in.number());
      }
    }

    @Override
    Part part() {
      return new Kernel();
    }

    @Override
    Total total() {
      return new KernelTotal();
    }
  };

  /** Adds each event to the part for its time. */
  abstract void read(byte[] record, long timestampMs, LongFunction<Part> partAt);

  abstract Part part();

  abstract Total total();
}
