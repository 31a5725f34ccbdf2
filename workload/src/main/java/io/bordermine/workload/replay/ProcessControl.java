package io.bordermine.workload.replay;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Stops and starts processes of a cluster. The ids of other machines' processes are ignored. */
public interface ProcessControl {
  /** Returns the ids of all processes that hold a copy of {@code site} or are its spares. */
  List<String> listProcesses(String site);

  /** Returns the ids of this machine's coordinators. */
  List<String> listLocalCoordinators();

  void killProcesses(Collection<String> processIds) throws IOException, InterruptedException;

  /** Returns without waiting for readiness. */
  void startProcesses(Collection<String> processIds) throws IOException;

  /** Pauses the processes for {@code duration}, and then kills or resumes them. */
  void pauseProcesses(Collection<String> processIds, Duration duration, boolean kill)
      throws IOException, InterruptedException;
}
