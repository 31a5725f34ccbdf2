package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.monitor.FrequentSetMonitor;
import io.bordermine.coordinator.engine.sites.CutPublisher;
import io.bordermine.coordinator.engine.sites.Prober;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.tiers.TierManager;

/** What a request reads. None of it refers back to the requests. */
public record QuerySources(
    EngineContext context,
    SiteDirectory directory,
    RequestDispatcher dispatcher,
    Prober prober,
    CutPublisher publisher,
    TierManager tiers,
    FrequentSetMonitor monitor,
    ApproximationBudget approximations) {}
