package io.bordermine.coordinator.routing;

import io.bordermine.protocol.LruMap;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Connection;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongSupplier;

/** The connection from one site copy or one aggregator. */
public final class ChildLink {
  private static final int LARGE_MESSAGE_BYTES = 64 << 10;

  /** The rate of a 1 Mbit/s link. */
  private static final long TRANSIT_NANOS_PER_BYTE = 8_000;

  private static final int SENT_CHAIN_CAPACITY = 8;

  private final Connection connection;
  private final LongSupplier clock;
  private final Map<Integer, Long> arrivalNanosByHash = new LruMap<>(SENT_CHAIN_CAPACITY);
  private final Map<Long, Boolean> sentTaskIds = new LruMap<>(Uplink.SHARED_TASK_CAPACITY);
  private boolean open = true;

  ChildLink(Connection connection, LongSupplier clock) {
    this.clock = clock;
    this.connection = connection;
  }

  public boolean isOpen() {
    return open;
  }

  public void send(byte[] message) {
    connection.send(message);
  }

  /** Sends a plan chain, unless an equal one is presumably still in transit. */
  public void sendBulk(byte[] message) {
    if (message.length >= LARGE_MESSAGE_BYTES) {
      int hash = Arrays.hashCode(message);
      long now = clock.getAsLong();
      if (now - arrivalNanosByHash.getOrDefault(hash, now) < 0) {
        return;
      }
      arrivalNanosByHash.put(hash, now + message.length * TRANSIT_NANOS_PER_BYTE);
    }
    connection.sendBulk(message, selectPriority(message));
  }

  /** Sends {@code task} unless the child has it, and then {@code request} in the same lane. */
  void sendWithSharedTask(long taskId, byte[] task, byte[] request) {
    if (sentTaskIds.put(taskId, true) == null) {
      connection.sendBulk(task, selectPriority(task));
    }
    connection.sendBulk(request, selectPriority(task));
  }

  /** Shorter messages go first. The priorities are 4 times apart, from 16 KiB on. */
  private static int selectPriority(byte[] message) {
    int bitLength = Integer.SIZE - Integer.numberOfLeadingZeros(message.length >> 13);
    return bitLength / 2;
  }

  public void sendCancellation(long requestId) {
    send(DownstreamMessage.newBuilder().setCancelledRequestId(requestId).build().toByteArray());
  }

  public void sendAssignment(SiteAssignment assignment) {
    send(DownstreamMessage.newBuilder().setAssignment(assignment).build().toByteArray());
  }

  boolean mayReportFor(String site) {
    return connection.getPeer().hasRole("aggregator") || connection.getPeer().hostsSite(site);
  }

  void clearSharedTasks() {
    sentTaskIds.clear();
  }

  void close() {
    open = false;
    connection.close();
  }
}
