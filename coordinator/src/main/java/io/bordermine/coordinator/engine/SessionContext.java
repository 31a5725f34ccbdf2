package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;

/**
 * What the parts of one {@link LeaderSession} share.
 *
 * @param onProgress asks the session to re-evaluate everything that waits
 */
record SessionContext(
    NodeRuntime runtime,
    EngineSettings settings,
    EngineMetrics metrics,
    SiteDirectory sites,
    RequestDispatcher dispatcher,
    Runnable onProgress) {
  EventLoop loop() {
    return runtime.loop();
  }

  long nanoTime() {
    return loop().nanoTime();
  }
}
