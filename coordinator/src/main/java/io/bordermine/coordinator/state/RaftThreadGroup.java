package io.bordermine.coordinator.state;

import java.util.Arrays;
import org.apache.ratis.server.DivisionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of one Ratis server. After a disk error some end while the server stays alive. */
final class RaftThreadGroup extends ThreadGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftThreadGroup.class);

  /** A server becomes a candidate just before it starts its election thread. */
  private static final int MAX_CHECKS_WITHOUT_ELECTION = 2;

  private volatile boolean failed;
  private int checksWithoutElection;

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

  /** Detects a candidate that could not persist its term: Ratis never starts its next election. */
  void checkElection(DivisionInfo server) {
    checksWithoutElection =
        server.isCandidate() && !hasElectionThread() ? checksWithoutElection + 1 : 0;
    if (checksWithoutElection > MAX_CHECKS_WITHOUT_ELECTION) {
      failed = true;
    }
  }

  private boolean hasElectionThread() {
    Thread[] threads = new Thread[2 * activeCount()];
    return Arrays.stream(threads, 0, enumerate(threads))
        .anyMatch(thread -> thread.getName().contains("LeaderElection"));
  }
}
