package io.bordermine.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** A client that is connected to a server, which records its events. */
  private static final class Fixture implements Connection.Handler {
    final List<String> events = new ArrayList<>();
    final Simulation simulation;
    final SimulatedNode client;
    final SimulatedNode server;
    final Connection connection;

    Fixture(long seed) {
      simulation = new Simulation(seed);
      client = simulation.addNode("client");
      server = simulation.addNode("server");
      NodeRuntime serverRuntime = server.start();
      serverRuntime.network().listen("test", serverRuntime.loop(), _ -> this);
      NodeRuntime runtime = client.start();
      connection =
          runtime.network().connect(new Address("server", 0, "test"), runtime.loop(), this);
    }

    List<String> sendMessages(int count) {
      for (int i = 0; i < count; i++) {
        connection.send(new byte[] {(byte) i});
      }
      simulation.runFor(SECOND);
      return events;
    }

    @Override
    public void onMessage(byte[] message) {
      events.add(Byte.toString(message[0]));
    }

    @Override
    public void onClose(String reason) {
      events.add("closed");
    }
  }

  private static List<String> sendWithFaults(long seed) {
    Fixture fixture = new Fixture(seed);
    fixture.simulation.getNetwork().setFaultRates(0.2, 0.2, 0.2);
    return fixture.sendMessages(100);
  }

  @Test
  void seedDeterminesLossRepeatsAndOrder() {
    List<String> events = sendWithFaults(1);
    assertEquals(events, sendWithFaults(1));
    assertNotEquals(events, sendWithFaults(2));
    List<Integer> distinct = events.stream().distinct().map(Integer::valueOf).toList();
    assertTrue(distinct.size() < 100 && distinct.size() < events.size());
    assertNotEquals(distinct.stream().sorted().toList(), distinct);
  }

  @Test
  void pausedNodeReceivesMessagesInOrderAfterResume() {
    Fixture fixture = new Fixture(1);
    fixture.server.pause();
    assertEquals(List.of(), fixture.sendMessages(3));
    fixture.server.resume();
    fixture.client.crash();
    assertEquals(List.of("0", "1", "2", "closed"), fixture.sendMessages(3));
  }

  @Test
  void powerLossClosesConnectionOnlyAfterSilenceTimeout() {
    Fixture fixture = new Fixture(1);
    fixture.simulation.runFor(SECOND);
    fixture.server.losePower();
    assertEquals(List.of(), fixture.sendMessages(1));
    fixture.simulation.runFor(Duration.ofSeconds(11));
    assertEquals(List.of("closed"), fixture.events);
  }

  @Test
  void oneWayCutLosesMessagesAndClosesBothSides() {
    Fixture fixture = new Fixture(1);
    fixture.simulation.runFor(SECOND);
    fixture.simulation.getNetwork().cutLink("client", "server");
    assertEquals(List.of(), fixture.sendMessages(1));
    fixture.simulation.runFor(Duration.ofSeconds(11));
    assertEquals(List.of("closed", "closed"), fixture.events);
  }

  @Test
  void powerLossKeepsSyncedBytesAndLosesOrTearsOthers() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (long seed = 0; seed < 1000; seed++) {
      SimulatedNode node = new Simulation(seed).addNode("node");
      Disk disk = node.start().disk();
      Disk.File file = disk.open("log");
      file.write(0, ByteBuffer.wrap(new byte[] {1}));
      file.sync();
      disk.syncDirectory();
      node.getDisk().scheduleFault(1, node::losePower);
      file.write(1, ByteBuffer.wrap(new byte[] {2, 3}));
      assertThrows(IOException.class, file::sync);
      assertFalse(node.isRunning());
      outcomes.add(HexFormat.of().formatHex(node.getDisk().takeSnapshot().files().get("log")));
    }
    assertEquals(Set.of("01", "0102", "010203", "010200", "010003", "010000"), outcomes);
  }

  @Test
  void unsyncedRenameIsAtomicAndMayBeLost() throws IOException {
    Set<List<String>> outcomes = new HashSet<>();
    for (long seed = 0; seed < 20; seed++) {
      SimulatedDisk medium = new Simulation(seed).addNode("node").getDisk();
      Disk disk = medium.mount();
      disk.open("old").close();
      disk.syncDirectory();
      disk.rename("old", "new");
      medium.losePower();
      outcomes.add(disk.listFiles());
    }
    assertEquals(Set.of(List.of("old"), List.of("new")), outcomes);
  }
}
