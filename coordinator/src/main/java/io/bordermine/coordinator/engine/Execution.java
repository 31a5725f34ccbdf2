package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.server.ErrorResponses;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The work for one client request within one session. It starts by probing every site. */
abstract class Execution {
  final LeaderSession session;
  final SessionContext context;
  final SiteDirectory sites;
  final ClientRequest request;
  final long probeRound;

  /** For each site, the sequence that a fresh cut must reach, or -1 until its probe is answered. */
  private final long[] freshSequences;

  private int probedSiteCount;

  Execution(LeaderSession session, ClientRequest request) {
    this.session = session;
    this.context = session.getContext();
    this.sites = context.sites();
    this.request = request;
    this.probeRound = session.getProber().requestRound();
    this.freshSequences = new long[sites.size()];
    Arrays.fill(freshSequences, -1);
  }

  /** Takes the next step if one is possible. Called only while the published cut is certain. */
  abstract void advance();

  /** Returns whether the request waits for counts from {@code site}. */
  abstract boolean isWaitingForCounts(int site);

  /** Returns whether more requests are likely to follow, so that all tiers should stay current. */
  boolean isInteractive() {
    return true;
  }

  /** Cancels the requests to sites that only this execution needs. */
  void cancelCalls() {}

  /** Returns the expansion that the request waits for. */
  @Nullable Expansion getAwaitedExpansion() {
    return null;
  }

  /**
   * Returns a sequence that includes all that {@code site} acknowledged before the request, or -1.
   */
  final long getFreshSequence(int site) {
    if (freshSequences[site] < 0 && session.getProber().hasAnswered(site, probeRound)) {
      freshSequences[site] = session.getProber().getVerified(site).sequence();
    }
    return freshSequences[site];
  }

  final boolean isProbeComplete() {
    while (probedSiteCount < sites.size() && getFreshSequence(probedSiteCount) >= 0) {
      probedSiteCount++;
    }
    return probedSiteCount == sites.size();
  }

  /** Continues with a result on the event loop, unless the request or the session has ended. */
  final <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
    context
        .loop()
        .whenComplete(
            future,
            result -> {
              if (!request.isFinished() && !session.isClosed()) {
                action.accept(result);
                context.onProgress().run();
              }
            },
            failure -> {
              if (!session.isClosed()) {
                request.fail(ErrorResponses.toPublicError(failure));
              }
            });
  }

  final void failIfTimedOut() {
    if (!request.hasTimedOut(context.nanoTime())) {
      return;
    }
    IntPredicate isAwaited =
        site ->
            getFreshSequence(site) < 0
                || session.getPublisher().isUncertain(site)
                || isWaitingForCounts(site);
    List<String> unreachable = sites.getNames(isAwaited.and(sites::isUnreachable));
    List<String> awaited = unreachable.isEmpty() ? sites.getNames(isAwaited) : unreachable;
    String message = "no exact answer within timeoutMs " + request.getTimeout().toMillis();
    if (!awaited.isEmpty()) {
      message +=
          (unreachable.isEmpty() ? "; waiting for " : "; cannot reach ")
              + awaited.getFirst()
              + (awaited.size() > 1 ? " and " + (awaited.size() - 1) + " more" : "");
    }
    if (!session.getPublisher().isCertain()) {
      message += ". " + ClusterStateStore.UNCERTAIN_SITE_REMEDY;
    }
    request.fail(
        new BordermineException(
            unreachable.isEmpty() ? ErrorCode.TIMEOUT : ErrorCode.SITE_UNREACHABLE,
            message,
            awaited));
  }
}
