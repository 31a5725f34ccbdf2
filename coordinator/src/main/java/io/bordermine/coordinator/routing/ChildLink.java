package io.bordermine.coordinator.routing;

import io.bordermine.protocol.RecentMap;
import io.bordermine.protocol.Uplink;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Connection;
import java.util.Map;

/** The connection from one site copy or one aggregator. */
public final class ChildLink {
  private final Connection connection;
  private final Map<Long, Boolean> sentTaskIds = new RecentMap<>(Uplink.SHARED_TASK_CAPACITY);
  private boolean open = true;

  ChildLink(Connection connection) {
    this.connection = connection;
  }

  public boolean isOpen() {
    return open;
  }

  public void send(byte[] message) {
    connection.send(message);
  }

  public void sendBulk(byte[] message) {
    connection.sendBulk(message);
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

  /** Records that the child has a shared task, and returns whether that is new. */
  boolean addSharedTask(long taskId) {
    return sentTaskIds.put(taskId, true) == null;
  }

  void clearSharedTasks() {
    sentTaskIds.clear();
  }

  void close() {
    open = false;
    connection.close();
  }
}
