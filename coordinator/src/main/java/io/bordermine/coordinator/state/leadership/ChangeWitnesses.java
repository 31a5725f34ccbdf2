package io.bordermine.coordinator.state.leadership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.documents.LossNotice;
import io.bordermine.coordinator.state.model.ChangeHistory;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.coordinator.state.wire.StoredDocument;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Marks one leadership's changes for the sites, and finds lost changes in their echoes. Confined to
 * the event loop. See journal/bugs/coordinators/l14-lost-coordinator-disks.md.
 */
final class ChangeWitnesses {
  private static final Duration ECHO_TIMEOUT = Duration.ofSeconds(2);
  private static final Comparator<ChangeMark> BY_NUMBER =
      Comparator.comparingLong(ChangeMark::getNumber);

  /** The configuration repeats the first type, and the sites' epochs the second. */
  private static final Set<String> RECOVERABLE_EVENT_TYPES = Set.of("create", "replace");

  /** The content checksum of a mark whose confirmed changes are split between two states. */
  private static final int DIVERGED_CHECKSUM = -1;

  private final EventLoop loop;
  private final long leadershipId;
  private final boolean configurationHasMembers;
  private final NavigableMap<Long, Runnable> confirmationsByNumber = new TreeMap<>();
  private final Set<ChangeMark> unloggedLosses = new LinkedHashSet<>();
  private volatile boolean anyNodeReachable;

  /** With {@code configurationHasMembers}, each start takes the members from the configuration. */
  ChangeWitnesses(EventLoop loop, long leadershipId, boolean configurationHasMembers) {
    this.configurationHasMembers = configurationHasMembers;
    this.loop = loop;
    this.leadershipId = leadershipId;
  }

  /** Any thread may call it. */
  void setAnyNodeReachable(boolean reachable) {
    anyNodeReachable = reachable;
  }

  void recordEchoes(ClusterState state, List<ChangeMark> echoes) {
    setAnyNodeReachable(!echoes.isEmpty());
    for (ChangeMark echo : echoes) {
      if (echo.getLeadershipId() == leadershipId) {
        List.copyOf(confirmationsByNumber.headMap(echo.getNumber(), true).keySet())
            .forEach(this::runConfirmation);
      } else if (!state.getChanges().containsChange(echo)) {
        unloggedLosses.add(echo);
      }
    }
  }

  /** Runs {@code confirmation} once a site has stored {@code mark}, or none seems able to. */
  void waitForEcho(ChangeMark mark, Runnable confirmation) {
    confirmationsByNumber.put(mark.getNumber(), confirmation);
    if (anyNodeReachable) {
      loop.schedule(ECHO_TIMEOUT, () -> runConfirmation(mark.getNumber()));
    } else {
      runConfirmation(mark.getNumber());
    }
  }

  private void runConfirmation(long number) {
    Runnable confirmation = confirmationsByNumber.remove(number);
    if (confirmation != null) {
      confirmation.run();
    }
  }

  boolean hasUnloggedLoss(ClusterState state) {
    unloggedLosses.removeIf(state.getChanges()::containsChange);
    return state.isInitialized() && !unloggedLosses.isEmpty();
  }

  /** Returns whether a site has shown that answers from {@code state} may be wrong. */
  boolean isOutdated(ClusterState state) {
    return state.getChanges().outdated()
        || (hasUnloggedLoss(state)
            && findLaterLoss(state.getChanges())
                .filter(lost -> contradictsLoss(state, lost))
                .isPresent());
  }

  /**
   * Adds a new mark to {@code change}, which applies to {@code state}, if it is irreplaceable. With
   * {@code publication}, it also marks the changes of an earlier release.
   */
  void markChange(ClusterState state, StateChange.Builder change, boolean publication) {
    if (!isIrreplaceable(change) && !(publication && hasUnmarkedChanges(state))) {
      return;
    }
    ClusterState next = state.applyChange(change.build());
    ChangeHistory history = state.getChanges();
    // A site may forget a loss once it is logged, so the notice must not come later.
    boolean hasNotice = next.getDocuments().findDocument(LossNotice.DOCUMENT_NAME).isPresent();
    Optional<ChangeMark> laterLoss = Optional.empty();
    if (hasNotice && hasUnloggedLoss(state)) {
      unloggedLosses.stream().sorted(BY_NUMBER).forEach(change::addChangeMarks);
      laterLoss = findLaterLoss(history);
    }
    ChangeMark lost = laterLoss.orElse(history.lostChange());
    ChangeMark mark =
        createMark(next, Math.max(history.getLastChange().getNumber(), lost.getNumber()) + 1);
    boolean outdated =
        hasNotice && (history.outdated() || laterLoss.isPresent()) && contradictsLoss(next, lost);
    if (outdated) {
      // The sites must keep describing the lost state, because this disk may be reverted again.
      // Once this state has a change that the lost one lacks, neither disk may answer.
      boolean diverged =
          changesAnswers(state, change, next)
              || (history.outdated()
                  && history.getLastChange().getContentChecksum() == DIVERGED_CHECKSUM);
      mark =
          mark.toBuilder()
              .setContentChecksum(diverged ? DIVERGED_CHECKSUM : lost.getContentChecksum())
              .clearMembersFingerprint()
              .addAllMembersFingerprint(lost.getMembersFingerprintList())
              .setMemberCount(lost.getMemberCount())
              .build();
    }
    change.addChangeMarks(mark).setLostChange(lost).setOutdated(outdated);
  }

  private boolean hasUnmarkedChanges(ClusterState state) {
    return state.getChanges().getLastChange().getNumber() == 0
        && !hasUnloggedLoss(state)
        && (!state.getDocuments().byName().isEmpty() || hasIrreplaceableEvent(state.getEvents()));
  }

  private static boolean hasIrreplaceableEvent(List<MembershipEvent> events) {
    return events.stream().anyMatch(event -> !RECOVERABLE_EVENT_TYPES.contains(event.getType()));
  }

  /** Sets {@code new_log} in the {@code change} that creates a log, or that puts it into use. */
  void describeLogAge(ClusterState state, StateChange.Builder change, CutCertainty certainty) {
    if (!state.isInitialized() && change.getEventsCount() > 0) {
      change.setNewLog(true);
    } else if (state.getChanges().newLog() && change.getLeadershipIdsCount() == 0) {
      ClusterState next = state.applyChange(change.build());
      if (certainty.isFenced(next)
          && unloggedLosses.stream().allMatch(next.getChanges()::containsChange)
          && (certainty.listUncertainMembers(next).isEmpty()
              || next.getDocuments().byName().keySet().stream()
                  .anyMatch(ChangeWitnesses::affectsAnswers))) {
        change.setNewLog(false);
      }
    }
  }

  private Optional<ChangeMark> findLaterLoss(ChangeHistory history) {
    return unloggedLosses.stream()
        .max(BY_NUMBER)
        .filter(mark -> mark.getNumber() >= history.lostChange().getNumber());
  }

  /**
   * A log that started empty after {@code lost} has the configured members, and no outdated
   * document. The two times may be from skewed clocks, so they exempt no log that has been in use.
   */
  private boolean contradictsLoss(ClusterState state, ChangeMark lost) {
    boolean newLog =
        state.getChanges().newLog() && getLogCreationMillis(state) > lost.getTimeMillis();
    // A current configuration may also list sites that are retired or not yet added.
    List<String> sites = state.getMembership().getSites();
    int additionalCount = sites.size() - lost.getMemberCount();
    return (additionalCount > 0 && !newLog && !configurationHasMembers)
        || !MemberFingerprints.includesSites(
            sites, lost.getMembersFingerprintList(), additionalCount)
        || (!newLog && computeContentChecksum(state) != lost.getContentChecksum());
  }

  private static long getLogCreationMillis(ClusterState state) {
    return state.getEvents().getFirst().getTimeMillis();
  }

  private ChangeMark createMark(ClusterState state, long number) {
    return ChangeMark.newBuilder()
        .setLeadershipId(leadershipId)
        .setNumber(number)
        .setTimeMillis(Math.max(loop.currentTimeMillis(), getLogCreationMillis(state)))
        .setContentChecksum(computeContentChecksum(state))
        .addAllMembersFingerprint(
            MemberFingerprints.computeFingerprint(state.getMembership().getSites()))
        .setMemberCount(state.getMembership().members().size())
        .build();
  }

  private static boolean isIrreplaceable(StateChange.Builder change) {
    return change.getDocuments().getSavedCount() + change.getDocuments().getDeletedNamesCount() > 0
        || hasIrreplaceableEvent(change.getEventsList());
  }

  /** A document that is saved with its present content counts, since the lost state may differ. */
  private static boolean changesAnswers(
      ClusterState state, StateChange.Builder change, ClusterState next) {
    return !state.getMembership().getSites().equals(next.getMembership().getSites())
        || Stream.concat(
                change.getDocuments().getSavedList().stream().map(StoredDocument::getName),
                change.getDocuments().getDeletedNamesList().stream())
            .anyMatch(ChangeWitnesses::affectsAnswers);
  }

  private static boolean affectsAnswers(String documentName) {
    return documentName.equals(DocumentStore.CATALOG_NAME)
        || documentName.startsWith(DocumentStore.SITE_GROUP_PREFIX);
  }

  private static int computeContentChecksum(ClusterState state) {
    var checksum = new CRC32C();
    for (StoredDocument document : state.getDocuments().byName().values()) {
      String name = document.getName();
      if (affectsAnswers(name)) {
        checksum.update(name.getBytes(UTF_8));
        document.getContent().asReadOnlyByteBufferList().forEach(checksum::update);
      }
    }
    return (int) checksum.getValue();
  }
}
