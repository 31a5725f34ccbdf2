package io.bordermine.site.window;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BatchLimits;
import io.bordermine.protocol.wire.SiteRole;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.SimulatedSite.Node;
import io.bordermine.site.TestBatches;
import io.bordermine.site.TestDirectives;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.index.RetainedDate;
import io.bordermine.site.ndjson.NdjsonParser;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.RetentionPlan;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The clocks of a simulated pair and its coordinator. Days are counted from the first. */
final class WindowedSite {
  static final LocalDate DAY_ZERO = LocalDate.ofInstant(SimulatedNode.START_TIME, ZoneOffset.UTC);

  private final SimulatedSite site;
  private final List<Node> nodes;
  private Duration skew = Duration.ZERO;

  /** The part of {@link #skew} that has really passed. */
  private Duration elapsed = Duration.ZERO;

  WindowedSite(SimulatedSite site) {
    this.site = site;
    nodes = List.of(site.primary, site.replica);
  }

  /** Returns the day that all wall clocks show. */
  int getDay() {
    return (int) skew.plusNanos(site.simulation.getNanoTime()).toDays();
  }

  /** Advances the wall clocks and the uptimes, in steps that are no jumps. */
  void runDays(double dayCount) {
    Duration step = Duration.ofHours(12);
    for (int count = 0; count < 2 * dayCount; count++) {
      skew = skew.plus(step);
      elapsed = elapsed.plus(step);
      nodes.forEach(node -> node.machine.advanceClocks(step));
      runChecks();
    }
  }

  /** Switches both machines off for {@code dayCount} days, while the coordinator runs. */
  void rebootAfterDays(int dayCount) {
    elapsed = elapsed.plusDays(dayCount);
    rebootDuringJump(dayCount);
  }

  /** Reboots both machines, and moves all wall clocks by {@code dayCount} meanwhile. */
  void rebootDuringJump(int dayCount) {
    nodes.forEach(node -> node.machine.losePower());
    moveWallClocks(dayCount);
    nodes.forEach(Node::start);
    runChecks();
  }

  void moveWallClocks(int dayCount) {
    skew = skew.plusDays(dayCount);
    nodes.forEach(node -> node.machine.setClockSkew(skew));
  }

  /** Gives the nodes the coordinator's clock, and time for two checks of the window. */
  void runChecks() {
    long millis =
        SimulatedNode.START_TIME.plus(skew).plusNanos(site.simulation.getNanoTime()).toEpochMilli();
    long uptimeMillis = elapsed.plusNanos(site.simulation.getNanoTime()).toMillis();
    var announcement = TestDirectives.createAnnouncement(millis, uptimeMillis);
    nodes.forEach(node -> node.runOnLoop(log -> log.observeAnnouncement(announcement)));
    site.runSeconds(11);
  }

  Node getPrimary() {
    return site.getPrimary();
  }

  Node getReplica() {
    return getPrimary() == site.primary ? site.replica : site.primary;
  }

  /** Makes the replica the primary, by two handovers with a temporary spare. */
  void swapRoles() {
    site.waitUntilReplicating();
    Node formerPrimary = getPrimary();
    Node formerReplica = getReplica();
    site.configureSpare();
    site.spare.machine.setClockSkew(skew);
    site.spare.start();
    waitUntilVotingSpare(site.spare);
    site.handOverCopy(formerPrimary);
    waitUntilVotingSpare(formerPrimary);
    site.handOverCopy(site.spare);
    site.removeSpare();
    site.waitUntil(() -> getPrimary() == formerReplica);
    runChecks();
  }

  private void waitUntilVotingSpare(Node node) {
    site.waitUntil(() ->
        node.getLog().getRole() == SiteRole.VOTING_SPARE
            && node.getLog().getEpoch().equals(getPrimary().getLog().getEpoch())
            && node.getLog().getEpoch().equals(getReplica().getLog().getEpoch()));
  }

  /** Accepts the clocks, as an administrator would. */
  void confirmClock() {
    runChecks();
    site.waitFor(getPrimary().getService().confirmClock());
    runChecks();
  }

  RetentionPlan.Result reinsertAll() {
    return site.waitFor(getPrimary().getService().reinsertRetained(DayRange.ALL));
  }

  /** Sends one receipt. With {@code replace}, an empty {@code item} voids it. */
  CompletableFuture<WriteResult> sendReceipt(
      String batchId, int day, String id, String item, boolean replace) {
    String line =
        "{\"id\":\"%s\",\"items\":[%s]}".formatted(id, item.isEmpty() ? "" : '"' + item + '"');
    var mode = replace ? InsertOptions.Mode.REPLACE_RECEIPTS : InsertOptions.Mode.ADD;
    return sendBatch(batchId, day, line, new InsertOptions(mode, false, 0));
  }

  CompletableFuture<WriteResult> sendBatch(
      String batchId, int day, String lines, InsertOptions options) {
    EncodedBatch batch =
        EncodedBatch.of(NdjsonParser.parse(lines.getBytes(UTF_8), BatchLimits.INGESTION));
    return getPrimary().getService().insertBatch(batchId, DAY_ZERO.plusDays(day), batch, options);
  }

  static List<Integer> listRetainedDays(Node node) {
    return node.getLog().getIndex().listRetainedDates().stream()
        .map(RetainedDate::epochDay)
        .map(epochDay -> (int) (epochDay - DAY_ZERO.toEpochDay()))
        .toList();
  }

  /** Replays the operations as the counting does, and returns the window's baskets, sorted. */
  static List<String> readWindow(Node node) {
    CommittedLog log = node.getLog();
    Set<Long> keys = new HashSet<>();
    for (long sequence = log.getBaseSequence() + 1;
        sequence <= node.getCommitted().sequence();
        sequence++) {
      CommittedLog.Operation operation = log.getOperation(sequence);
      var _ =
          operation.entersWindow()
              ? keys.add(operation.batchKey())
              : keys.remove(operation.batchKey());
      for (CommittedLog.Revision revision : operation.revisions()) {
        keys.remove(revision.oldKey());
        keys.add(revision.newKey());
      }
    }
    List<String> baskets = new ArrayList<>();
    try {
      for (long key : keys) {
        baskets.addAll(formatBaskets(Objects.requireNonNull(log.readBatch(key))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertEquals(baskets.size(), node.getCommitted().getBasketCount());
    return baskets.stream().sorted().toList();
  }

  private static List<String> formatBaskets(BasketBatch batch) {
    return TestBatches.toBaskets(batch).stream().map(basket -> String.join(" ", basket)).toList();
  }
}
