package io.bordermine.site.border;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;

/** What all operations on one history of one copy's log use. */
record CopyContext(
    NodeRuntime runtime,
    String site,
    SharedResources shared,
    Window window,
    MemoryBudget budget,
    BorderMetrics metrics) {
  Job createJob(WorkClass workClass) {
    return shared.createJob(runtime, site, workClass);
  }

  BorderTuning getTuning() {
    return shared.tuning;
  }

  EventLoop getLoop() {
    return runtime.loop();
  }
}
