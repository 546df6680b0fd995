package dev.magpie.peer.flink;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoSerializable;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;

/** A window's accumulator. It stays on the heap, and is serialised only for checkpoints. */
interface Total extends Part, KryoSerializable {
  void merge(byte[] part);

  Answer answer();

  @Override
  default void write(Kryo kryo, Output out) {
    kryo.writeObject(out, toBytes());
  }

  @Override
  default void read(Kryo kryo, Input in) {
    merge(kryo.readObject(in, byte[].class));
  }
}
