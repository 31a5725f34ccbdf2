package io.bordermine.coordinator.state;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One uninterrupted period of leadership. It keeps one log entry in flight, so each change is
 * computed from the state that it will apply to, and publications that arrive meanwhile share the
 * next entry. Confined to the event loop.
 */
final class LeaderTerm {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);

  private final EventLoop loop;
  private final StateLog log;
  private final long term;
  private final Runnable onMembershipChange;
  private final Queue<Command> commands = new ArrayDeque<>();
  private final List<Publication> publications = new ArrayList<>();
  private List<CompletableFuture<Void>> inFlight = List.of();
  private boolean possiblyStale;
  private boolean ended;

  private record Command(
      Function<ClusterState, StateChange.Builder> createChange, CompletableFuture<Void> result) {}

  private record Publication(long membershipVersion, Cut cut, CompletableFuture<Void> result) {}

  LeaderTerm(
      EventLoop loop, StateLog log, long term, boolean possiblyStale, Runnable onMembershipChange) {
    this.loop = loop;
    this.log = log;
    this.term = term;
    this.possiblyStale = possiblyStale;
    this.onMembershipChange = onMembershipChange;
  }

  long getTerm() {
    return term;
  }

  ClusterStateStore.LeaderState getLeaderState() {
    ClusterState state = log.getState();
    Set<String> uncertainSites = new TreeSet<>(state.getMembership().getSites());
    if (!possiblyStale) {
      uncertainSites.retainAll(state.getUncertainSites());
    }
    return new ClusterStateStore.LeaderState(
        term, state.getMembership(), state.getPublishedCut(), uncertainSites);
  }

  void publishCut(long membershipVersion, Cut cut, CompletableFuture<Void> result) {
    publications.add(new Publication(membershipVersion, cut, result));
    appendNextChange();
  }

  void submitCommand(
      Function<ClusterState, StateChange.Builder> createChange, CompletableFuture<Void> result) {
    if (ended) {
      failRequest(result, "this coordinator's leadership in term " + term + " has ended");
      return;
    }
    commands.add(new Command(createChange, result));
    appendNextChange();
  }

  boolean hasEnded() {
    return ended;
  }

  void end() {
    ended = true;
    String message = "this coordinator's leadership in term " + term + " has ended";
    inFlight.forEach(result -> failRequest(result, message));
    commands.forEach(command -> failRequest(command.result, message));
    publications.forEach(publication -> failRequest(publication.result, message));
  }

  static void failRequest(CompletableFuture<Void> result, String message) {
    result.completeExceptionally(new BordermineException(ErrorCode.UNAVAILABLE, message));
  }

  private void appendNextChange() {
    while (inFlight.isEmpty() && !commands.isEmpty()) {
      Command command = commands.remove();
      try {
        StateChange.Builder change = command.createChange.apply(log.getState());
        appendChange(change, List.of(command.result), change.getConfirmedSitesCount() > 0);
      } catch (BordermineException e) {
        command.result.completeExceptionally(e);
      }
    }
    if (inFlight.isEmpty()) {
      appendPublications();
    }
  }

  private void appendPublications() {
    ClusterState state = log.getState();
    long version = state.getMembership().version();
    List<Cut> cuts = new ArrayList<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (Publication publication : publications) {
      if (publication.membershipVersion == version) {
        cuts.add(publication.cut);
        results.add(publication.result);
      } else {
        failRequest(
            publication.result,
            "the cut has membership version %d, but the current version is %d"
                .formatted(publication.membershipVersion, version));
      }
    }
    publications.clear();
    if (!cuts.isEmpty()) {
      // The engine publishes only after every uncertain site has reported its position.
      Set<String> confirmed =
          possiblyStale || !state.getUncertainSites().isEmpty()
              ? getLeaderState().uncertainSites()
              : Set.of();
      appendChange(state.createPublication(cuts).addAllConfirmedSites(confirmed), results, false);
    }
  }

  /** Logs this leader's doubt with {@code change}, so that it binds every later leader. */
  private void markSitesUncertain(StateChange.Builder change) {
    ClusterState next = log.getState().applyChange(change.build());
    Set<String> confirmed = Set.copyOf(change.getConfirmedSitesList());
    next.streamKnownSites()
        .filter(site -> !next.getUncertainSites().contains(site) && !confirmed.contains(site))
        .forEach(change::addUncertainSites);
  }

  private void appendChange(
      StateChange.Builder builder,
      List<CompletableFuture<Void>> results,
      boolean announceConfirmation) {
    if (possiblyStale) {
      markSitesUncertain(builder);
    }
    inFlight = results;
    StateChange change = builder.setTerm(term).setVerified(true).build();
    Tasks.addCallbacks(
        log.appendChange(change),
        loop,
        _ -> finishAppend(() -> confirmChange(change, results, announceConfirmation)),
        error ->
            finishAppend(() -> {
              String message = "the coordinator state cannot be written: " + error.getMessage();
              LOGGER.warn("Term {}: {}", term, message);
              results.forEach(result -> failRequest(result, message));
            }));
  }

  private void finishAppend(Runnable completeRequests) {
    if (!ended) {
      completeRequests.run();
      inFlight = List.of();
      appendNextChange();
    }
  }

  private void confirmChange(
      StateChange change, List<CompletableFuture<Void>> results, boolean announceConfirmation) {
    possiblyStale &= change.getConfirmedSitesCount() == 0;
    for (MembershipEvent event : change.getEventsList()) {
      LOGGER.info("Membership version {}: {}", event.getVersion(), event.getDescription());
    }
    if (announceConfirmation || change.getEventsCount() > 0) {
      onMembershipChange.run();
    }
    results.forEach(result -> result.complete(null));
  }
}
