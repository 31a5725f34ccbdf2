package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The hosts' configurations differ in {@code windowDays} or {@code timeZone}. */
class OutdatedSettingsTest {
  private static final LocalDate TODAY =
      LocalDate.ofInstant(SimulatedNode.START_TIME, ZoneOffset.UTC);

  /** The simulation starts at midnight UTC, so this zone has the previous date. */
  private static final String WESTERN_ZONE = "America/New_York";

  private static final String ALL_ROLES = "coordinator primary replica";

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, new Shape(1, 1, 1, 90, Shape.createFlat(1).tuning()));
  private final SimulatedCluster.Site site = cluster.sites.getFirst();
  private final RecordingClient client = new RecordingClient(cluster);

  @ParameterizedTest
  @ValueSource(
      strings = {"primary", "replica", "coordinator", "primary coordinator", "primary replica"})
  void shorterWindowOfSomeHostsExpiresNothing(String roles) {
    insertBatch("milk", -60);
    restartWithSettings(roles, 30, null);
    assertEquals(Set.of("milk"), listItems());
    assertProblem("automatic expiry is suspended", "windowDays 30", "windowDays 90");
    insertBatch("tea", -90);
    restartWithSettings(roles, 90, "UTC");
    assertEquals(Set.of("milk", "tea"), listItems());
    assertEquals("", getProblems());
  }

  @Test
  void primaryWithAWindowThatWasRemovedExpiresNothing() {
    restartWithSettings(ALL_ROLES, null, null);
    insertBatch("milk", -500);
    restartWithSettings("primary", 90, null);
    assertEquals(Set.of("milk"), listItems());
    assertProblem("windowDays 90", "no windowDays");
    insertBatch("tea", -500);
  }

  @Test
  void primaryWithoutAWindowReportsWhyNothingExpires() {
    restartWithSettings("primary", null, null);
    assertProblem("automatic expiry is suspended", "no windowDays", "windowDays 90");
  }

  @ParameterizedTest
  @CsvSource({
    "primary, replica, coordinator",
    "coordinator, primary, replica",
    "replica, coordinator, primary"
  })
  void rollingRestartShortensTheWindowWithItsLastHost(String first, String second, String last) {
    insertBatch("milk", -60);
    for (String role : new String[] {first, second, last}) {
      assertTrue(listItems().contains("milk"), role);
      restartWithSettings(role, 30, WESTERN_ZONE);
      client.insertBatch(0, "tea");
    }
    assertEquals(Set.of("tea"), listItems());
    assertEquals("", getProblems());
    assertEquals(ErrorCode.OUTSIDE_WINDOW, assertRefused(() -> insertBatch("milk", -60)).getCode());
  }

  @Test
  void zoneOfThePrimaryExpiresNothingEarly() {
    restartWithSettings(ALL_ROLES, 90, WESTERN_ZONE);
    insertBatch("milk", -91);
    restartWithSettings("primary", 90, null);
    assertEquals(Set.of("milk"), listItems());
    assertProblem("timeZone UTC", "timeZone " + WESTERN_ZONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary", "replica", "coordinator"})
  void zoneOfOneHostMisdatesNoBatch(String role) {
    restartWithSettings(role, 90, WESTERN_ZONE);
    client.insertBatch(0, "milk");
    ReplicatedLog log = site.primary().getIngestion().getLog();
    assertEquals(TODAY, LocalDate.ofEpochDay(log.getIndex().getHeader(1).epochDay()));
  }

  @Test
  void undatedBatchNeedsACoordinatorIfTheZonesOfTheCopiesGiveDifferentDates() {
    cluster.getLeader().machine.crash();
    restartWithSettings("primary", 90, WESTERN_ZONE);
    var error = assertRefused(() -> client.insertBatch(0, "milk"));
    assertEquals(ErrorCode.UNAVAILABLE, error.getCode());
    assertTrue(error.toString().contains("timeZone"), error::toString);
    insertBatch("tea", 0);
  }

  /** The spare may have become the replica, and its bundle would then have two votes. */
  @Test
  void leaderOnAHostOfTheSiteDecidesNoDate() {
    restartWithSettings("coordinator replica", 90, WESTERN_ZONE);
    ClusterConfiguration configuration = cluster.getConfiguration();
    List<ProcessConfiguration> processes = new ArrayList<>(configuration.processes());
    URI url = URI.create("https://" + cluster.getLeader().machine.getHost() + ":8");
    processes.add(new ProcessConfiguration("spare", Role.SITE, url, 9, null, "spare", "spare.pid"));
    List<String> ids = List.of(site.id() + "-primary", site.id() + "-replica", "spare");
    SimulatedNode primary = site.primary().machine;
    cluster.configurationsByHost.put(
        primary.getHost(),
        configuration.withTopology(
            processes, List.of(SiteConfiguration.fromProcessIds(site.id(), ids, null))));
    primary.crash();
    cluster.startIfStopped(primary);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertEquals(
        ErrorCode.UNAVAILABLE, assertRefused(() -> client.insertBatch(0, "milk")).getCode());
    insertBatch("tea", 0);
  }

  private void restartWithSettings(
      String roles, @Nullable Integer windowDays, @Nullable String timeZone) {
    var settings = new ClusterSettings(windowDays, timeZone, false, 1, null);
    for (String role : roles.split(" ", -1)) {
      SimulatedNode machine =
          cluster.simulation.getNodes().stream()
              .filter(node -> node.getHost().contains(role))
              .findFirst()
              .orElseThrow();
      cluster.configurationsByHost.put(
          machine.getHost(), cluster.getConfiguration().withSettings(settings));
      machine.crash();
      cluster.startIfStopped(machine);
      cluster.simulation.runFor(Duration.ofSeconds(30));
    }
  }

  private void insertBatch(String item, int dayOffset) {
    String batchId = client.createBatch(site, RecordingClient.parseBaskets(item));
    client.history.datesByBatchId.put(batchId, TODAY.plusDays(dayOffset));
    cluster.simulation.waitFor(client.sendWrite(site, batchId, true), SimulatedCluster.TIMEOUT);
  }

  private Set<String> listItems() {
    return client.queryCounts("0.1").keySet();
  }

  private String getProblems() {
    return client.getStatus().sites().getFirst().copies().stream()
        .map(copy -> copy.report().getProblem())
        .collect(Collectors.joining());
  }

  private static BordermineException assertRefused(Executable write) {
    return assertInstanceOf(
        BordermineException.class, assertThrows(CompletionException.class, write).getCause());
  }

  private void assertProblem(String... expectedParts) {
    String problems = getProblems();
    for (String part : expectedParts) {
      assertTrue(problems.contains(part), "expected '" + part + "' in '" + problems + "'");
    }
  }
}
