package io.bordermine.coordinator;

import io.bordermine.core.Membership;
import io.bordermine.protocol.wire.CopyStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The highest {@code minDisclosedCount} of this coordinator and the members' nodes, because an old
 * disk also has an old {@code cluster.json}. The engine's event loop records the reports, and any
 * thread may read the outcome. See journal/bugs/security/s27-outdated-disclosure.md.
 */
public final class DisclosureAgreement {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Comparator<CopyStatus> BY_COUNT =
      Comparator.comparingInt(CopyStatus::getMinDisclosedCount);

  private final int configuredCount;
  private final Map<String, CopyStatus> higherReportsBySite = new TreeMap<>();
  private final Set<String> checkedSites = new HashSet<>();
  private final Set<String> reportingSites = new HashSet<>();
  private final CompletableFuture<Boolean> allChecked = new CompletableFuture<>();
  private final CompletableFuture<Boolean> allReporting = new CompletableFuture<>();
  private long membershipVersion = -1;
  private volatile Optional<CopyStatus> highestReport = Optional.empty();

  public DisclosureAgreement(int configuredCount) {
    this.configuredCount = configuredCount;
  }

  /** Replaces the last {@code reports} of the nodes of {@code site}, which is a member. */
  public void recordReports(Membership membership, String site, List<CopyStatus> reports) {
    int previousSize = higherReportsBySite.size();
    if (membership.version() != membershipVersion) {
      membershipVersion = membership.version();
      Set<String> members = Set.copyOf(membership.getSites());
      List.of(higherReportsBySite.keySet(), checkedSites, reportingSites)
          .forEach(sites -> sites.retainAll(members));
    }
    Optional<CopyStatus> higher =
        reports.stream()
            .filter(report -> report.getMinDisclosedCount() > configuredCount)
            .max(BY_COUNT);
    higherReportsBySite.compute(site, (_, _) -> higher.orElse(null));
    if (previousSize > 0 || higher.isPresent()) {
      highestReport = higherReportsBySite.values().stream().max(BY_COUNT);
    }
    checkedSites.add(site);
    // One copy may share this coordinator's host and bundle.
    if (reports.size() > 1) {
      reportingSites.add(site);
    }
    if (checkedSites.size() == membership.members().size()) {
      allChecked.complete(true);
    }
    if (reportingSites.size() == membership.members().size()) {
      allReporting.complete(true);
    }
  }

  /** Replaces the reports of all sites, on a follower. */
  public void replaceReports(Stream<CopyStatus> reports) {
    higherReportsBySite.clear();
    reports
        .filter(report -> report.getMinDisclosedCount() > configuredCount)
        .forEach(report ->
            higherReportsBySite.merge(report.getSite(), report, BinaryOperator.maxBy(BY_COUNT)));
    highestReport = higherReportsBySite.values().stream().max(BY_COUNT);
  }

  public int getMinDisclosedCount() {
    return highestReport.map(CopyStatus::getMinDisclosedCount).orElse(configuredCount);
  }

  /** Starts the time that the sites have for their first reports. */
  public void startReportTimeout() {
    var _ = limitWait(allReporting);
  }

  /** On the leader, completes once it has the first reports, or after their timeout. */
  public CompletableFuture<Boolean> awaitFirstReports() {
    return limitWait(allChecked).thenCombine(allReporting, Boolean::logicalAnd);
  }

  private static CompletableFuture<Boolean> limitWait(CompletableFuture<Boolean> future) {
    return future.completeOnTimeout(false, REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the warning for the cluster's status. */
  public Optional<String> findWarning() {
    return highestReport.map(report ->
        ("minDisclosedCount is %d at %s and %d at the leader, so the higher value applies; copy the"
                + " current bundle to each outdated host, and restart its processes")
            .formatted(report.getMinDisclosedCount(), report.getNode(), configuredCount));
  }
}
