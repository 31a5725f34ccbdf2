package io.bordermine.coordinator.api.http;

import io.bordermine.coordinator.Progress;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The progress of one request, and the time that it has spent in each stage. Thread-safe. */
public final class StageTimer {
  private final Map<Progress.Stage, Long> nanosByStage = new EnumMap<>(Progress.Stage.class);
  private Progress progress = new Progress(Progress.Stage.CHECKING, 0, 0);
  private long updateNanos = System.nanoTime();

  private record ProgressJson(String stage, int completedSiteCount, int siteCount) {}

  public synchronized void recordProgress(Progress current) {
    long nowNanos = System.nanoTime();
    nanosByStage.merge(progress.stage(), nowNanos - updateNanos, Long::sum);
    updateNanos = nowNanos;
    progress = current;
  }

  /** Enters the stage in which the sites have nothing left to do. */
  public synchronized void startDelivery() {
    recordProgress(
        new Progress(Progress.Stage.DELIVERING, progress.siteCount(), progress.siteCount()));
  }

  synchronized String getStageLabel() {
    return progress.stage().getLabel();
  }

  synchronized Object describeProgress() {
    return new ProgressJson(getStageLabel(), progress.completedSiteCount(), progress.siteCount());
  }

  /** Returns the time so far in each stage that the request has entered. */
  public synchronized Map<Progress.Stage, Long> getStageNanos() {
    recordProgress(progress);
    return new EnumMap<>(nanosByStage);
  }

  Map<String, Long> describeStageMillis() {
    Map<String, Long> millis = new LinkedHashMap<>();
    getStageNanos()
        .forEach((stage, nanos) -> millis.put(stage.getLabel(), Math.round(nanos / 1e6)));
    return millis;
  }
}
