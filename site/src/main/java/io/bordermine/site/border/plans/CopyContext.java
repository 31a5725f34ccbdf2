package io.bordermine.site.border.plans;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.border.baskets.Window;
import io.bordermine.site.border.resources.BorderMetrics;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.Job;
import io.bordermine.site.border.resources.SharedResources;
import io.bordermine.site.border.resources.WorkClass;

/** What all operations on one history of one copy's log use. */
public record CopyContext(
    NodeRuntime runtime,
    String site,
    SharedResources shared,
    Window window,
    MemoryBudget budget,
    BorderMetrics metrics) {
  public Job createJob(WorkClass workClass) {
    return shared.createJob(runtime, site, workClass);
  }

  public BorderTuning getTuning() {
    return shared.tuning;
  }

  public EventLoop getLoop() {
    return runtime.loop();
  }
}
