package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.runtime.Cancellable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Pauses each site after a refresh that nothing waits for. One reply for four commits has two
 * thirds of the bytes of four replies. A site that commits less often is not delayed. See
 * journal/decisions/tier-urgency.md.
 */
final class RefreshPacer {
  private final EngineContext context;
  private final Consumer<Site> onResume;
  private final Map<Site, Cancellable> timersBySite = new LinkedHashMap<>();
  private boolean isEnabled;

  RefreshPacer(EngineContext context, Consumer<Site> onResume) {
    this.context = context;
    this.onResume = onResume;
  }

  /** Disabling ends all pauses. */
  void setEnabled(boolean enabled) {
    isEnabled = enabled && context.tuning().minRefreshPause().isPositive();
    if (!enabled && !timersBySite.isEmpty()) {
      List.copyOf(timersBySite.keySet()).forEach(this::resumeSite);
    }
  }

  void recordRefresh(Site site) {
    if (isEnabled && !isPaused(site)) {
      // The random part keeps the sites from resuming together.
      Duration minPause = context.tuning().minRefreshPause();
      Duration pause = minPause.plusNanos(context.runtime().random().nextLong(minPause.toNanos()));
      timersBySite.put(site, context.loop().schedule(pause, () -> resumeSite(site)));
    }
  }

  boolean isPaused(Site site) {
    return timersBySite.containsKey(site);
  }

  private void resumeSite(Site site) {
    Cancellable timer = timersBySite.remove(site);
    if (timer != null) {
      timer.cancel();
      onResume.accept(site);
      context.onProgress().run();
    }
  }
}
