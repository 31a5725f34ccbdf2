package io.bordermine.coordinator.state.raft;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of one Ratis server. After a disk error some end while the server stays alive. */
public final class RaftThreadGroup extends ThreadGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftThreadGroup.class);

  private volatile boolean failed;

  RaftThreadGroup(String serverId) {
    super(serverId);
  }

  boolean hasFailed() {
    return failed;
  }

  /** Replaces the process's handler, which would halt although a new server can recover. */
  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    LOGGER.error("Thread {} has failed", thread.getName(), failure);
    failed = true;
  }
}
