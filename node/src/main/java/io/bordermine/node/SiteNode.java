package io.bordermine.node;

import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.border.BorderService;
import io.bordermine.site.ingestion.IngestionService;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;

/** One copy of one site, with its own directory. Methods are thread-safe and do not block. */
public final class SiteNode {
  private final EventLoop loop;
  private final IngestionService ingestion;
  private final BorderService border;

  public SiteNode(
      NodeRuntime runtime,
      SiteSettings settings,
      BorderService.Settings borderSettings,
      MeterRegistry registry) {
    loop = runtime.loop();
    ingestion = new IngestionService(runtime, settings, registry);
    border =
        new BorderService(ingestion.getRuntime(), borderSettings, ingestion.getLog(), registry);
  }

  public void start() {
    ingestion.start();
    loop.execute(border::start);
  }

  /** Stops the copy. The future completes when its log is closed. */
  public CompletableFuture<Void> close() {
    loop.execute(border::close);
    return ingestion.close();
  }

  public long getLoadedSequence() {
    return border.getLoadedSequence();
  }

  public IngestionService getIngestion() {
    return ingestion;
  }

  /** Returns "" if the disk works, and the node serves or is a spare that has caught up. */
  public String getNotReadyReason() {
    CommittedLog.State state = ingestion.getLog().getState();
    if (ingestion.getLog().hasFailedDisk()
        || (state.committed() == null && !ingestion.getLog().isSpare())) {
      return ingestion.getSite() + ": " + state.problem();
    }
    // Only a node that has caught up checks its files, which each start repeats.
    String problem = ingestion.getLog().findErasureProblem();
    return problem.isEmpty() ? "" : ingestion.getSite() + ": " + problem;
  }
}
