package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Membership;
import io.bordermine.core.Validation;
import io.bordermine.server.ErrorResponses;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The work for one client request under one membership. It starts by probing every site. */
public abstract class Execution {
  /** Only after this time may an answer hold a reachable site at an older sequence. */
  static final Duration SLOW_SITE_DELAY = Duration.ofMillis(1800);

  final QuerySources sources;
  final EngineContext context;
  final ClientRequest request;
  final List<Site> sites;
  final Membership membership;
  final long probeRound;
  final long startNanos;
  private @Nullable Cut minimumCut;
  private boolean closed;

  Execution(QuerySources sources, ClientRequest request, List<Site> sites) {
    this.sources = sources;
    this.context = sources.context();
    this.request = request;
    this.sites = sites;
    this.membership = sources.directory().getMembership();
    this.probeRound = sources.prober().requestRound();
    this.startNanos = context.nanoTime();
  }

  /** Returns the members in {@code scope}, and fails {@code request} if the scope is invalid. */
  static List<Site> resolveSites(
      QuerySources sources, ClientRequest request, QueryEngine.Scope scope) {
    List<Site> sites = sources.directory().selectSites(scope.sites());
    if (!scope.skipsRetiredSites()) {
      scope.sites().stream()
          .filter(name -> sources.directory().findSite(name).isEmpty())
          .min(Comparator.naturalOrder())
          .ifPresent(name ->
              request.fail(
                  Validation.createError(
                      "scope names site '" + name + "', which is not a member")));
    } else if (sites.isEmpty()) {
      request.fail(
          Validation.createError(
              "the scope has no site, because no site of its siteGroup is still a member"));
    }
    return sites;
  }

  /** Takes the next step if one is possible. Called only while the published cut is certain. */
  public abstract void advance();

  /** Returns whether the request waits for counts from {@code site}. */
  abstract boolean isWaitingForCounts(Site site);

  /** Returns whether more requests are likely to follow, so that all tiers should stay current. */
  public boolean isInteractive() {
    return true;
  }

  /** Returns what the tiers must reach before the request can go on. */
  public Optional<Demand> getDemand() {
    return Optional.empty();
  }

  public final ClientRequest getRequest() {
    return request;
  }

  public final long getProbeRound() {
    return probeRound;
  }

  /** Ends this execution. The request goes on if it is given another. */
  public void close() {
    closed = true;
  }

  /** Returns the lowest cut that the next answer may name. */
  final Cut getMinimumCut() {
    if (minimumCut == null) {
      minimumCut = sources.publisher().getPublished();
    }
    return minimumCut;
  }

  /** Makes {@code cut} durable, and the lowest cut of later answers. */
  final CompletableFuture<Cut> publishCut(Cut cut, long timeMillis) {
    minimumCut = cut;
    return sources.publisher().publish(cut, timeMillis);
  }

  final boolean hasAnsweredProbe(Site site) {
    return site.getVerified().isFresh(probeRound);
  }

  final boolean isPastSlowSiteDelay() {
    return context.hasElapsed(startNanos, SLOW_SITE_DELAY);
  }

  final boolean haveReachableSitesAnswered() {
    return sites.stream().allMatch(site -> hasAnsweredProbe(site) || site.isUnreachable());
  }

  /** Continues with a result on the event loop, unless the request or this execution has ended. */
  final <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
    context.continueWith(
        future,
        result -> {
          if (!request.isFinished() && !closed) {
            action.accept(result);
          }
        },
        failure -> {
          if (!closed) {
            request.fail(ErrorResponses.toPublicError(failure));
          }
        });
  }

  public final void failIfTimedOut() {
    if (!request.hasTimedOut(context.nanoTime())) {
      return;
    }
    List<Site> uncertain = sources.publisher().getUncertainSites();
    List<Site> awaited =
        uncertain.isEmpty()
            ? sites.stream()
                .filter(site -> !hasAnsweredProbe(site) || isWaitingForCounts(site))
                .toList()
            : uncertain;
    List<String> unreachable = SiteDirectory.listNames(awaited, Site::isUnreachable);
    List<String> named =
        unreachable.isEmpty() ? SiteDirectory.listNames(awaited, _ -> true) : unreachable;
    String message = "no exact answer within timeoutMs " + request.getTimeout().toMillis();
    if (!named.isEmpty()) {
      message +=
          (unreachable.isEmpty() ? "; waiting for " : "; cannot reach ")
              + named.getFirst()
              + (named.size() > 1 ? " and " + (named.size() - 1) + " more" : "");
    }
    if (!uncertain.isEmpty()) {
      message += ". " + ClusterStateStore.UNCERTAIN_SITE_REMEDY;
    }
    request.fail(
        new BordermineException(
            unreachable.isEmpty() ? ErrorCode.TIMEOUT : ErrorCode.SITE_UNREACHABLE,
            message,
            named));
  }
}
