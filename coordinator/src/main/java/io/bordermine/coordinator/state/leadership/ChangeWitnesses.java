package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.model.ChangeHistory;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.coordinator.state.wire.StoredDocument;
import io.bordermine.protocol.ChangeMarks;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.ChangeSet;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.StateChecksums;
import io.bordermine.runtime.Release;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Marks one leadership's changes for the sites, and finds lost changes in their echoes. Confined to
 * the event loop. See journal/decisions/replicated-marks.md.
 */
public final class ChangeWitnesses {
  /** The configuration repeats the first type, and the sites' epochs the second. */
  private static final Set<String> RECOVERABLE_EVENT_TYPES = Set.of("create", "replace");

  /** A mark of an earlier leadership is taken for that of another fork, which is safe. */
  private static final int MAX_ANCESTOR_COUNT = 8;

  private final long leadershipId;
  private final CopyReports copyReports;
  private final Set<ChangeMark> unloggedLosses = new LinkedHashSet<>();

  ChangeWitnesses(long leadershipId, CopyReports copyReports) {
    this.leadershipId = leadershipId;
    this.copyReports = copyReports;
  }

  public static boolean isIrreplaceable(MembershipEvent event) {
    return !RECOVERABLE_EVENT_TYPES.contains(event.getType());
  }

  void recordEchoes(ClusterState state, List<CopyStatus> reports) {
    reports.stream()
        .map(CopyStatus::getLastChange)
        .filter(echo ->
            echo.getLeadershipId() != leadershipId && !state.getChanges().containsChange(echo))
        .forEach(unloggedLosses::add);
  }

  boolean hasUnloggedLoss(ClusterState state) {
    unloggedLosses.removeIf(state.getChanges()::containsChange);
    return state.isInitialized() && !unloggedLosses.isEmpty();
  }

  /** Returns whether a site has shown that answers from {@code state} may be wrong. */
  boolean isOutdated(ClusterState state) {
    return state.getChanges().outdated()
        || (hasUnloggedLoss(state)
            && unloggedLosses.stream().anyMatch(lost -> stopsAnswers(state, lost)));
  }

  private boolean stopsAnswers(ClusterState state, ChangeMark lost) {
    ChangeHistory history = state.getChanges();
    return !listRequiredChanges(lost).stream().allMatch(history::containsChange)
        || (lost.hasSettings()
            && lost.getSettings().getVersion() == history.settings().getVersion()
            && !lost.getSettings().equals(history.settings()))
        || new LossAcceptance(state, copyReports).mayTrustReplacedMachine(lost);
  }

  private static List<ChangeMark> listRequiredChanges(ChangeMark mark) {
    return mark.hasRequired() || mark.getNumber() == 0
        ? mark.getRequired().getChangesList()
        : List.of(ChangeMarks.getId(mark));
  }

  /** Adds a new mark to {@code change}, which applies to {@code state}, if it is irreplaceable. */
  void markChange(ClusterState state, StateChange.Builder change) {
    boolean changesAnswers = changesAnswers(change);
    if (!changesAnswers
        && !change.hasSettings()
        && !changesReplacedMachines(state, change)
        && streamDocumentNames(change).findAny().isEmpty()) {
      return;
    }
    ChangeHistory history = state.getChanges();
    // A site may forget a loss once it is logged, so the notice must not come later.
    ClusterState next = state.applyChange(change.build());
    boolean hasNotice = LossNotice.isStoredIn(next);
    List<ChangeMark> losses =
        hasNotice && hasUnloggedLoss(state)
            ? unloggedLosses.stream().sorted(ChangeMarks.BY_NUMBER).toList()
            : List.of();
    List<ChangeMark> stoppingLosses =
        losses.stream().filter(lost -> stopsAnswers(state, lost)).toList();
    List<ChangeMark> earlierMarks =
        Stream.concat(Stream.of(history.getLastChange()), losses.stream()).toList();
    var mark =
        ChangeMark.newBuilder()
            .setLeadershipId(leadershipId)
            .setNumber(Collections.max(earlierMarks, ChangeMarks.BY_NUMBER).getNumber() + 1);

    boolean acceptsLoss = history.outdated() && !hasNotice;
    // The mark replaces the lost ones at the sites, so it inherits what they require.
    List<ChangeMark> required =
        changesAnswers || acceptsLoss || hasUnmarkedChanges(state)
            ? List.of(mark.build())
            : earlierMarks.stream()
                .filter(earlier ->
                    earlier.equals(history.getLastChange()) || stoppingLosses.contains(earlier))
                .flatMap(earlier -> listRequiredChanges(earlier).stream())
                .distinct()
                .toList();
    mark.setRequired(ChangeSet.newBuilder().addAllChanges(required));

    SharedSettings settings = change.hasSettings() ? change.getSettings() : history.settings();
    for (ChangeMark lost : losses) {
      if (lost.getSettings().getVersion() > settings.getVersion()) {
        // A site that reports a version which this leader lacks must not stop every process.
        int clusterVersion =
            Math.min(lost.getSettings().getClusterVersion(), Release.CURRENT.version());
        settings = lost.getSettings().toBuilder().setClusterVersion(clusterVersion).build();
        change.setSettings(settings);
      }
    }
    if (settings.getVersion() > 0) {
      mark.setSettings(settings);
    }
    mark.setChecksums(StatePart.computeChecksums(next, settings));
    mark.addAllAncestors(listAncestors(history, earlierMarks));
    ChangeMark last = history.getLastChange();
    mark.setConfirmedNumber(
        Math.max(last.getConfirmedNumber(), hasNotice ? 0 : last.getLostNumber()));
    if (hasNotice) {
      addLostChecksums(mark, history, losses);
    }
    change
        .addAllChangeMarks(losses)
        .addChangeMarks(mark)
        .setOutdated(hasNotice && (history.outdated() || !stoppingLosses.isEmpty()));
  }

  private List<ChangeMark> listAncestors(ChangeHistory history, List<ChangeMark> earlierMarks) {
    Set<Long> leadershipIds = new HashSet<>(Set.of(leadershipId));
    // The log also has the marks of release 0.5.0, which name no ancestors.
    return Stream.concat(
            history.marksByLeadership().sequencedValues().reversed().stream()
                .limit(MAX_ANCESTOR_COUNT),
            earlierMarks.stream()
                .flatMap(earlier ->
                    Stream.concat(Stream.of(earlier), earlier.getAncestorsList().stream())))
        .sorted(ChangeMarks.BY_NUMBER.reversed())
        .filter(
            ancestor -> ancestor.getNumber() > 0 && leadershipIds.add(ancestor.getLeadershipId()))
        .limit(MAX_ANCESTOR_COUNT)
        .map(ChangeMarks::getId)
        .toList();
  }

  /** Lets {@link LossAcceptance} compare the state with the latest lost one of each known fork. */
  private static void addLostChecksums(
      ChangeMark.Builder mark, ChangeHistory history, List<ChangeMark> losses) {
    ChangeMark last = history.getLastChange();
    Set<StateChecksums> checksums = new LinkedHashSet<>();
    if (losses.isEmpty() || losses.getLast().getNumber() <= last.getLostNumber()) {
      mark.setLostNumber(last.getLostNumber());
      checksums.addAll(last.getLostChecksumsList());
    } else {
      mark.setLostNumber(losses.getLast().getNumber());
      streamChecksums(losses.getLast()).forEach(checksums::add);
    }
    if (!losses.isEmpty()) {
      List<ChangeMark> lostMarks =
          Stream.concat(streamComparedMarks(history), losses.stream()).toList();
      lostMarks.stream()
          .filter(
              lost -> lostMarks.stream().noneMatch(other -> ChangeMarks.isSuccessor(other, lost)))
          .flatMap(ChangeWitnesses::streamChecksums)
          .forEach(checksums::add);
    }
    mark.addAllLostChecksums(checksums);
  }

  static Stream<StateChecksums> streamChecksums(ChangeMark lost) {
    return Stream.concat(Stream.of(lost.getChecksums()), lost.getLostChecksumsList().stream());
  }

  /** Returns the logged marks whose checksums the last change lists as lost. */
  private static Stream<ChangeMark> streamComparedMarks(ChangeHistory history) {
    ChangeMark last = history.getLastChange();
    return history.marksByLeadership().values().stream()
        .filter(logged ->
            logged.getNumber() <= last.getLostNumber()
                && last.getLostChecksumsList().contains(logged.getChecksums()));
  }

  /** Without such a statement, a replaced machine that returns passes for a site's last copy. */
  private static boolean changesReplacedMachines(ClusterState state, StateChange.Builder change) {
    return change.getSitesList().stream()
        .anyMatch(site ->
            state
                .findSite(site.getPair().getSite())
                .filter(stored ->
                    !stored.getEndedMembershipsList().containsAll(site.getEndedMembershipsList()))
                .isPresent());
  }

  /** Releases before 0.4.0 wrote no marks. */
  private static boolean hasUnmarkedChanges(ClusterState state) {
    return state.getChanges().getLastChange().getNumber() == 0
        && (state.getDocuments().byName().keySet().stream()
                .anyMatch(ChangeWitnesses::affectsAnswers)
            || state.getEvents().stream().anyMatch(ChangeWitnesses::isIrreplaceable));
  }

  /** Every mark restores the first settings, so their loss alone stops nothing. */
  private static boolean changesAnswers(StateChange.Builder change) {
    return change.getSettings().getVersion() > 1
        || change.getEventsList().stream().anyMatch(ChangeWitnesses::isIrreplaceable)
        || streamDocumentNames(change).anyMatch(ChangeWitnesses::affectsAnswers);
  }

  private static Stream<String> streamDocumentNames(StateChange.Builder change) {
    return Stream.concat(
        change.getDocuments().getSavedList().stream().map(StoredDocument::getName),
        change.getDocuments().getDeletedNamesList().stream());
  }

  static boolean affectsAnswers(String documentName) {
    return documentName.equals(DocumentStore.CATALOG_NAME)
        || documentName.startsWith(DocumentStore.SITE_GROUP_PREFIX);
  }
}
