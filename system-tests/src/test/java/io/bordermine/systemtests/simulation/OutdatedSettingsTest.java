package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.ErrorCode;
import io.bordermine.node.configuration.ClusterSettings;
import io.bordermine.server.ErrorResponses;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The coordinators store {@code windowDays} and {@code timeZone}, whatever the hosts' files say.
 */
class OutdatedSettingsTest {
  private static final LocalDate TODAY =
      LocalDate.ofInstant(SimulatedNode.START_TIME, ZoneOffset.UTC);

  /** The simulation starts at midnight UTC, so this zone has the previous date. */
  private static final String WESTERN_ZONE = "America/New_York";

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, new Shape(1, 1, 1, 90, Shape.createFlat(1).tuning()));
  private final SimulatedCluster.Site site = cluster.sites.getFirst();
  private final RecordingClient client = new RecordingClient(cluster);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "primary",
        "replica",
        "coordinator",
        "primary coordinator",
        "primary replica",
        "primary replica coordinator"
      })
  void shorterWindowOfSomeHostsExpiresNothing(String roles) {
    insertBatch("milk", -60);
    restartWithSettings(roles, 30, null);
    insertBatch("tea", -90);
    assertEquals(Set.of("milk", "tea"), listItems());
    assertEquals(roles.contains("coordinator"), getWarnings().contains("windowDays 30"));
    changeSettings(90, "UTC");
    assertEquals("[]", getWarnings());
  }

  @Test
  void primaryWithAWindowThatWasRemovedExpiresNothing() {
    changeSettings(0, "UTC");
    insertBatch("milk", -500);
    restartWithSettings("primary", 90, null);
    insertBatch("tea", -500);
    assertEquals(Set.of("milk", "tea"), listItems());
  }

  @Test
  void changeShortensTheWindowWithoutARestart() {
    changeSettings(0, "UTC");
    restartWithSettings("primary replica", null, null);
    insertBatch("milk", -60);
    insertBatch("tea", -1);
    changeSettings(30, WESTERN_ZONE);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertEquals(Set.of("tea"), listItems());
    var error = assertThrows(CompletionException.class, () -> insertBatch("milk", -60));
    assertEquals(ErrorCode.OUTSIDE_WINDOW, ErrorResponses.toPublicError(error).getCode());
  }

  @Test
  void zoneOfThePrimaryExpiresNothingEarly() {
    changeSettings(90, WESTERN_ZONE);
    insertBatch("milk", -91);
    restartWithSettings("primary", 90, null);
    assertEquals(Set.of("milk"), listItems());
  }

  @ParameterizedTest
  @ValueSource(strings = {"primary", "replica", "coordinator", "coordinator replica"})
  void zoneOfSomeHostsMisdatesNoBatch(String roles) {
    restartWithSettings(roles, 90, WESTERN_ZONE);
    assertNextBatchIsDated(TODAY);
  }

  @Test
  void siteKeepsItsSettingsThroughTheLossOfEachDiskWithoutACoordinator() {
    changeSettings(30, WESTERN_ZONE);
    cluster.getLeader().machine.crash();
    site.nodes().forEach(node -> restartWithEmptyDisk(node.machine));
    assertEquals(30, site.primary().getIngestion().getLog().getWindow().windowDays());
    assertNextBatchIsDated(TODAY.minusDays(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyCoordinatorWithAnOldConfigurationTakesTheSettingsFromTheSites(boolean changed) {
    insertBatch("milk", -60);
    if (changed) {
      changeSettings(120, "UTC");
    }
    restartWithSettings("coordinator", 30, null);
    restartWithEmptyDisk(cluster.getLeader().machine);
    assertEquals(
        changed ? 120 : 90, cluster.getLeader().getSettings().getSettings().getWindowDays());
    assertEquals(changed, getWarnings().contains("queries are refused"));
    cluster.simulation.waitFor(
        cluster.getLeader().getMembership().confirmState(Set.of()), SimulatedCluster.TIMEOUT);
    assertEquals(Set.of("milk"), listItems());
  }

  @Test
  void firstSettingsIncludeThoseOfEachCoordinator() {
    for (int index = 0; index < 3; index++) {
      var group = new SimulatedCluster(1, Shape.createFlat(1).withThreeCoordinators());
      var strict = new ClusterSettings(null, null, false, 1, null, 20, null);
      group.configurationsByHost.put(
          "coordinator-" + index, group.getConfiguration().withSettings(strict));
      group.simulation.getNodes().forEach(SimulatedNode::losePower);
      group.simulation.getNodes().forEach(machine -> machine.getDisk().wipe());
      group.simulation.getNodes().forEach(group::startIfStopped);
      group.waitUntilHealthy();
      assertEquals(20, group.getLeader().getSettings().getSettings().getMinDisclosedCount());
    }
  }

  private void assertNextBatchIsDated(LocalDate expected) {
    client.insertBatch(0, "milk");
    ReplicatedLog log = site.primary().getIngestion().getLog();
    assertEquals(expected, LocalDate.ofEpochDay(log.getIndex().getHeader(1).epochDay()));
  }

  private void changeSettings(int windowDays, String timeZone) {
    cluster.simulation.waitFor(
        cluster
            .getLeader()
            .getSettings()
            .changeSettings(settings -> settings.setWindowDays(windowDays).setTimeZone(timeZone)),
        SimulatedCluster.TIMEOUT);
  }

  private void restartWithEmptyDisk(SimulatedNode machine) {
    machine.losePower();
    machine.getDisk().wipe();
    cluster.startIfStopped(machine);
    cluster.simulation.runFor(Duration.ofSeconds(30));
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

  private String getWarnings() {
    return cluster.getLeader().listWarnings().toString();
  }
}
