package org.apache.ratis.server.raftlog.segmented;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/** Blocks the thread that writes a server's log, like a stalled sync. Its queue is not public. */
public final class LogWorkerStall implements AutoCloseable {
  private final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> queuesByServerId =
      new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  /** Must precede the start of the servers. */
  @SuppressWarnings("unchecked")
  public LogWorkerStall() {
    CodeInjectionForTesting.put(
        SegmentedRaftLogWorker.RUN_WORKER,
        (serverId, _, arguments) -> {
          queuesByServerId.put(
              serverId.toString(), (DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]);
          return true;
        });
  }

  public void stallServer(String serverId) {
    requireNonNull(queuesByServerId.get(serverId))
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() {
                end.join();
              }

              @Override
              long getEndIndex() {
                return 0;
              }
            });
  }

  public void endStall() {
    end.complete(true);
  }

  @Override
  public void close() {
    CodeInjectionForTesting.remove(SegmentedRaftLogWorker.RUN_WORKER);
  }
}
