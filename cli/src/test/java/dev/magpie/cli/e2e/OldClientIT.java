package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Receipt;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A node serves the Java client of version 0.2. The bytes here were made by that version's jar, and
 * the replies are read field by field as it reads them, with none of today's frames or replies.
 */
@EndToEnd
class OldClientIT {
  private static final String OPENING = "894d475001";
  private static final String BATCH =
      "01066170692d313706623766336131030202026575027573020661636374"
          + "5f310080a0abfef962c94006616363745f32010e5b";
  // The same with the sequence 4, and all earlier ones settled.
  private static final String NEXT_BATCH = BATCH.replace("61310302", "61310404");
  private static final BatchId ID = new BatchId("api-17", "b7f3a1", 3);
  private static final List<Event> EVENTS =
      List.of(
          new Event(1_700_000_000_000L, "acct_1", "eu", 8265),
          new Event(1_700_000_000_007L, "acct_2", "us", 91));

  @Test
  void itIsGreetedAndItsBatchIsSavedOnce() throws Exception {
    try (Rig rig = new Rig(1, 1)) {
      rig.cluster.start();
      URI url = rig.node(1).url();
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        socket.setSoTimeout((int) Eventually.LIMIT_MS);
        socket.getOutputStream().write(HexFormat.of().parseHex(OPENING));
        ByteSource greeting = read(socket);
        assertThat(greeting.unsigned()).as("kind").isZero();
        assertThat(greeting.unsigned()).isEqualTo(rig.layout.windowMs());
        assertThat(greeting.count()).as("addresses, which it would keep and trust").isZero();

        Receipt receipt = save(socket);
        assertThat(receipt.saved()).isEqualTo(2);
        assertThat(save(socket)).isEqualTo(receipt);
        rig.receipts.add(ID, EVENTS, receipt);
      }
      rig.audit();
    }
  }

  /** It stays with any node that greets it, and nothing that it sends names a cluster. */
  @Test
  @ExpectedToFail(
      value =
          "The client of 0.2 gets receipts from another cluster at an address that it was given",
      withExceptions = AssertionError.class)
  void itGetsNoReceiptFromAnotherCluster() throws Exception {
    try (Rig ours = new Rig(1, 1);
        Rig theirs = new Rig(1, 1)) {
      ours.cluster.start();
      theirs.cluster.start();
      try (Socket socket = greetedBy(ours)) {
        save(socket);
      }
      try (Socket socket = greetedBy(theirs)) {
        assertThat(send(socket, NEXT_BATCH).unsigned()).as("the stranger's reply").isNotEqualTo(1);
      }
    }
  }

  private static Socket greetedBy(Rig rig) throws IOException {
    URI url = rig.node(1).url();
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout((int) Eventually.LIMIT_MS);
    socket.getOutputStream().write(HexFormat.of().parseHex(OPENING));
    read(socket);
    return socket;
  }

  private static ByteSource send(Socket socket, String hex) throws IOException {
    byte[] batch = HexFormat.of().parseHex(hex);
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(batch.length);
    out.write(batch);
    return read(socket);
  }

  private static Receipt save(Socket socket) throws IOException {
    ByteSource reply = send(socket, BATCH);
    assertThat(reply.unsigned()).as("kind").isOne();
    assertThat(reply.signed()).isEqualTo(ID.sequence());
    assertThat(reply.text()).as("a better node").isEmpty();
    int saved = (int) reply.unsigned();
    List<Receipt.Redated> redated = new ArrayList<>();
    long window = 0;
    for (int left = reply.count(); left > 0; left--) {
      int index = (int) reply.unsigned();
      window += reply.signed();
      redated.add(new Receipt.Redated(index, window));
    }
    return new Receipt(saved, redated);
  }

  private static ByteSource read(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return new ByteSource(in.readNBytes(in.readInt()));
  }
}
