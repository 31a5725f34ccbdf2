package io.bordermine.benchmarks.multiplied;

import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The multiplier's side of one real site. Only its primary gets requests. Confined to {@code loop},
 * like its clones.
 */
final class RealSite {
  static final int PRIMARY_INDEX = 0;

  /** Commits within this delay, such as the expiries of one day, reach the clones as one. */
  static final Duration COMMIT_DELAY = Duration.ofMillis(200);

  final EventLoop loop;
  final ReplyCache replies;
  final RefreshComposer composer;
  final Usage usage;

  /** The first one has the name of the real site, and relays what is not about a request. */
  final List<Clone> clones = new ArrayList<>();

  private final Supplier<Conditions> conditions;
  private final Map<Integer, Connection> connections = new HashMap<>();
  private final Map<Integer, CopyStatus> statuses = new HashMap<>();
  private final Set<Long> activeVersions = new LinkedHashSet<>();
  private Position head = Position.getDefaultInstance();
  private SiteEpoch epoch = SiteEpoch.getDefaultInstance();
  private boolean commitScheduled;
  private boolean areAllClonesOff;
  private Position lastSpreadPosition = Position.getDefaultInstance();

  RealSite(
      String name,
      EventLoop loop,
      Supplier<Conditions> conditions,
      RefreshComposer composer,
      Usage usage) {
    this.composer = composer;
    this.loop = loop;
    this.conditions = conditions;
    this.usage = usage;
    replies =
        new ReplyCache(loop, name, message -> sendMessage(PRIMARY_INDEX, message), composer, usage);
  }

  @Nullable CopyStatus findStatus(int copyIndex) {
    return statuses.get(copyIndex);
  }

  /** Returns the last epoch that a real copy has reported; most heartbeats omit it. */
  SiteEpoch getEpoch() {
    return epoch;
  }

  /**
   * While all clones are off, their commits are not recorded one by one, so that the real site
   * computes their catch-up as one refresh.
   */
  void applyConditions(Conditions next) {
    boolean wereAllClonesOff = areAllClonesOff;
    areAllClonesOff = clones.stream().allMatch(clone -> next.offSites().contains(clone.name));
    if (wereAllClonesOff && !areAllClonesOff) {
      clones.forEach(clone -> replies.addPosition(clone.getHead()));
      replies.addPosition(lastSpreadPosition);
    }
    clones.forEach(clone -> clone.applyConditions(next));
  }

  void sendMessage(int copyIndex, DownstreamMessage message) {
    Connection connection = connections.get(copyIndex);
    if (connection != null) {
      connection.send((message.hasActivePlans() ? retainVersions(message) : message).toByteArray());
    }
  }

  /**
   * Keeps a version active while any site is at it. The real site would drop it when its first
   * clone moves on, and scan its window for each clone that returns or is late.
   */
  private DownstreamMessage retainVersions(DownstreamMessage message) {
    ActivePlans plans = message.getActivePlans();
    activeVersions.retainAll(plans.getPendingVersionsList());
    activeVersions.addAll(plans.getVersionsList());
    return message.toBuilder()
        .setActivePlans(plans.toBuilder().clearVersions().addAllVersions(activeVersions))
        .build();
  }

  void handleMessage(int copyIndex, Connection connection, UpstreamMessage message) {
    if (!connection.equals(connections.put(copyIndex, connection)) && copyIndex == PRIMARY_INDEX) {
      replies.repeatRequests();
    }
    if (message.hasHeartbeat()) {
      handleStatus(copyIndex, message.getHeartbeat().getCopies(0));
    } else if (message.hasReply() || message.hasRefusal()) {
      replies.acceptOutcome(message);
    } else {
      clones.getFirst().copies.get(copyIndex).sendToLeader(message);
    }
  }

  private void handleStatus(int copyIndex, CopyStatus status) {
    statuses.put(copyIndex, status);
    if (status.hasSiteEpoch() && status.getSiteEpoch().getNumber() >= epoch.getNumber()) {
      epoch = status.getSiteEpoch();
    }
    if (copyIndex != PRIMARY_INDEX || status.getCommitted().getSequence() <= head.getSequence()) {
      return;
    }
    boolean first = head.getSequence() == 0;
    head = status.getCommitted();
    if (first) {
      replies.addPosition(head);
      clones.forEach(clone -> clone.commitPosition(head));
    } else if (!commitScheduled) {
      commitScheduled = true;
      loop.schedule(COMMIT_DELAY, this::spreadCommit);
    }
  }

  private void spreadCommit() {
    long spreadMillis = conditions.get().spreadMillis();
    if (spreadMillis == Conditions.HOLD_COMMITS) {
      loop.schedule(COMMIT_DELAY, this::spreadCommit);
      return;
    }
    commitScheduled = false;
    Position position = head;
    lastSpreadPosition = position;
    if (!areAllClonesOff) {
      replies.addPosition(position);
    }
    for (Clone clone : clones) {
      loop.schedule(
          Duration.ofMillis((long) (clone.commitOffset * spreadMillis)),
          () -> clone.commitPosition(position));
    }
  }
}
