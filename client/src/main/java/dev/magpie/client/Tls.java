package dev.magpie.client;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Drives one connection's engine, in its loop's buffers. */
final class Tls {
  /** Takes all of the bytes, which are gone after the call. */
  interface Sink {
    void accept(ByteBuffer bytes) throws IOException;
  }

  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private final SSLEngine engine;
  private final EventLoop loop;
  private final Sink toNode;
  private final Sink fromNode;
  // The beginning of a record.
  private byte @Nullable [] rest;
  private boolean released;

  Tls(SSLEngine engine, EventLoop loop, Sink toNode, Sink fromNode) {
    this.engine = engine;
    this.loop = loop;
    this.toNode = toNode;
    this.fromNode = fromNode;
  }

  /** Runs the class's initializer. */
  static void load() {}

  void beginHandshake() throws IOException {
    engine.beginHandshake();
    continueHandshake();
  }

  /** A handshake that fails throws from another method first. */
  boolean isEstablished() {
    return engine.getHandshakeStatus() == NOT_HANDSHAKING && !engine.isOutboundDone();
  }

  void encrypt(ByteBuffer plain) throws IOException {
    boolean more;
    do {
      ByteBuffer wire = loop.wireOut.clear();
      SSLEngineResult result = engine.wrap(plain, wire);
      if (result.getStatus() != Status.OK || (plain.hasRemaining() && wire.position() == 0)) {
        throw new SSLException("TLS cannot go on: " + result);
      }
      toNode.accept(wire.flip());
      // After an alert, only this result says that BoringSSL has more: the reason, which it throws.
      more = result.getHandshakeStatus() == NEED_WRAP && result.bytesProduced() > 0;
    } while (plain.hasRemaining() || more);
  }

  /** Begins the buffer for the next {@link #decrypt} with what the last one left over. */
  void putRest(ByteBuffer wire) {
    if (rest != null) {
      wire.put(rest);
      rest = null;
    }
  }

  void decrypt(ByteBuffer wire) throws IOException {
    while (wire.hasRemaining() && !released) {
      ByteBuffer plain = loop.plainIn.clear();
      SSLEngineResult result = engine.unwrap(wire, plain);
      if (result.getStatus() == Status.BUFFER_UNDERFLOW) {
        rest = new byte[wire.remaining()];
        wire.get(rest);
      } else if (result.getStatus() == Status.CLOSED) {
        throw new EOFException("the node closed the connection");
      } else {
        boolean stepped = result.getHandshakeStatus() != NOT_HANDSHAKING && continueHandshake();
        if (!stepped && result.bytesConsumed() + result.bytesProduced() == 0) {
          throw new SSLException("TLS cannot go on: " + result);
        }
        fromNode.accept(plain.flip());
      }
    }
  }

  /** Does what needs nothing more from the node, and returns whether there was any. */
  private boolean continueHandshake() throws IOException {
    for (boolean stepped = false; ; stepped = true) {
      SSLEngineResult.HandshakeStatus status = engine.getHandshakeStatus();
      if (status == NEED_TASK) {
        engine.getDelegatedTask().run();
      } else if (status == NEED_WRAP) {
        encrypt(NOTHING);
      } else {
        return stepped;
      }
    }
  }

  /** Sends no farewell, which could wait for a paused node. Frames show if any is cut short. */
  void release() {
    released = true;
    Dialer.release(engine);
  }
}
