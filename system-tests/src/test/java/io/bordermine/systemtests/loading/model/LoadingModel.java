package io.bordermine.systemtests.loading.model;

import io.bordermine.systemtests.loading.model.Command.Load;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of {@link #SITE_COUNT} sites, as the history that determines its state.
 *
 * @param earlierBatches what an earlier release has stored
 * @param commands the accepted commands, in order
 */
public record LoadingModel(List<Load> earlierBatches, List<Command> commands) {
  public static final int SITE_COUNT = 2;

  /**
   * The predicted outcome of a command. A refusal by one site leaves all sites unchanged.
   *
   * @param refusals every reason that applies
   * @param counts the specified reply of each site
   */
  public record Prediction(Set<Refusal> refusals, Map<String, Counts> counts, LoadingModel next) {}

  public Prediction predictOutcome(Command command) {
    Set<Refusal> refusals = EnumSet.noneOf(Refusal.class);
    Map<String, Counts> counts = new TreeMap<>();
    for (String site : command.sites()) {
      SiteModel model = replaySite(site);
      Counts siteCounts = model.applyCommand(command);
      refusals.addAll(model.getRefusals());
      if (siteCounts != null) {
        counts.put(site, siteCounts);
      }
    }
    if (!refusals.isEmpty()) {
      return new Prediction(refusals, Map.of(), this);
    }
    List<Command> history = Stream.concat(commands.stream(), Stream.of(command)).toList();
    return new Prediction(refusals, counts, new LoadingModel(earlierBatches, history));
  }

  public List<Basket> listBaskets(String site) {
    return replaySite(site).listBaskets();
  }

  /** Returns null if {@code site} has stored no rule. */
  public @Nullable DayRule getDayRule(String site) {
    return replaySite(site).getDayRule();
  }

  private SiteModel replaySite(String site) {
    var model = new SiteModel(site);
    earlierBatches.stream()
        .filter(load -> load.sites().contains(site))
        .forEach(model::addEarlierBatch);
    commands.stream()
        .filter(command -> command.sites().contains(site))
        .forEach(model::applyCommand);
    return model;
  }
}
