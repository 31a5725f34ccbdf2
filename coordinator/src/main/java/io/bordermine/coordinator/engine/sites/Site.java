package io.bordermine.coordinator.engine.sites;

import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopies;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteDirective;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * One member, and which of its copies can be asked. The instance outlasts membership changes until
 * the site is retired or restored. Confined to the event loop.
 */
public final class Site {
  public static final Duration UNREACHABLE_SILENCE = Duration.ofSeconds(10);

  private static final int MAX_EARLIER_POSITIONS = 64;

  private final EventLoop loop;
  private final ChildRegistry children;
  private final SiteCopies copies;

  /** Receives the previous verified position. */
  private final BiConsumer<Site, SitePosition> onVerified;

  private final List<VerifiedPosition> earlierPositions = new ArrayList<>();
  private Membership.Member member;
  private VerifiedPosition verified = new VerifiedPosition(SitePosition.ORIGIN, 0);

  /** A cache, because every waiting query and call visits all sites many times a second. */
  private List<SiteCopy> servingCopies = List.of();

  /** The {@link SiteCopies#getRevision} of that cache. */
  private long cacheRevision = -1;

  /** No serving copy falls silent before this time. */
  private long cacheExpiryNanos;

  /** Every sweep reads a site's position or copies, so this measures the loop's work. */
  private long visitCount;

  /** The last established epoch that a node has reported, or else the logged one. */
  private SiteEpoch knownEpoch;

  private SiteDirective loggedDirective;

  /** From the last reply to a probe. */
  boolean undatedBaskets;

  /** A sequence that one log did not pass when it was probed. */
  private long logEndBound = Long.MAX_VALUE;

  Site(
      EventLoop loop,
      ChildRegistry children,
      Membership.Member member,
      SiteDirective logged,
      BiConsumer<Site, SitePosition> onVerified) {

    this.onVerified = onVerified;
    this.loop = loop;
    this.children = children;
    copies = children.trackSite(member.site());
    this.member = member;
    loggedDirective = logged;
    knownEpoch = logged.getKnownEpoch();
  }

  public String getName() {
    return member.site();
  }

  List<String> listNodeIds() {
    return loggedDirective.getNodesList().stream().map(NodeEndpoint::getId).toList();
  }

  public Membership.Member getMember() {
    return member;
  }

  void updateMember(Membership.Member updated, SiteDirective logged) {
    member = updated;
    SiteEpoch loggedEpoch = logged.getKnownEpoch();
    // The store may already hold a restore, which another instance will follow.
    if (loggedEpoch.getHistoryId() == knownEpoch.getHistoryId()) {
      loggedDirective = logged;
      knownEpoch = SiteEpochs.isSuccessor(knownEpoch, loggedEpoch) ? knownEpoch : loggedEpoch;
    }
    followCopies();
  }

  /**
   * Returns whether {@code logged} has the history and the position that this site started from.
   */
  boolean continuesFrom(SiteDirective logged) {
    return logged.getKnownEpoch().getHistoryId() == knownEpoch.getHistoryId()
        && logged.getKnownPosition().equals(loggedDirective.getKnownPosition());
  }

  public SiteEpoch getKnownEpoch() {
    return knownEpoch;
  }

  /** Where sites share machines, the primaries are spread evenly, so scans start there. */
  String getPrimaryNode() {
    return knownEpoch.getMembersCount() == 0 ? "" : knownEpoch.getMembers(0).getNode().getId();
  }

  /** Returns the highest verified position. Only such positions are counted or published. */
  public VerifiedPosition getVerified() {
    visitCount++;
    return verified;
  }

  /** Returns that position without counting a visit, for work that follows each heartbeat. */
  public SitePosition getVerifiedPosition() {
    return verified.getPosition();
  }

  /** Accepts a position that some leader has verified, and returns its shared instance. */
  public VerifiedPosition acceptVerified(SitePosition position, long confirmedMillis) {
    // A time in the future comes from a leader with a wrong clock.
    long timeMillis = confirmedMillis > loop.currentTimeMillis() ? 0 : confirmedMillis;
    if (position.sequence() < verified.getSequence()) {
      return rememberPosition(new VerifiedPosition(position, timeMillis));
    }
    if (position.sequence() > verified.getSequence()) {
      SitePosition previous = verified.getPosition();
      // A later position is at least as fresh as its predecessor.
      verified = rememberPosition(verified).createSuccessor(position);
      onVerified.accept(this, previous);
    }
    verified.confirm(0, timeMillis);
    return verified;
  }

  /**
   * Accepts a position that a copy has reached from {@code from}. Returns nothing if it is unknown
   * whether that position and the verified one belong to the same log.
   */
  public Optional<VerifiedPosition> verifySuccessor(SitePosition from, SitePosition position) {
    if (position.sequence() <= from.sequence()) {
      return Optional.empty();
    }
    if (verified.getPosition().equals(from) || verified.getPosition().equals(position)) {
      return Optional.of(acceptVerified(position, 0));
    }
    return earlierPositions.reversed().stream()
        .filter(earlier -> earlier.getPosition().equals(position))
        .findFirst();
  }

  private VerifiedPosition rememberPosition(VerifiedPosition earlier) {
    if (earlierPositions.size() == MAX_EARLIER_POSITIONS) {
      // The oldest one stays, so that every cut keeps a lower bound on its time.
      earlierPositions.remove(1);
    }
    earlierPositions.add(earlier);
    return earlier;
  }

  /** Keeps the ages of the positions when the wall clock has been set back by {@code millis}. */
  public void rewindTimes(long millis) {
    verified.rewindTime(millis);
    earlierPositions.forEach(earlier -> earlier.rewindTime(millis));
  }

  void recordLogEnd(long uncommittedSequence) {
    logEndBound = Math.min(logEndBound, Math.max(verified.getSequence(), uncommittedSequence));
  }

  public boolean hasUndatedBaskets() {
    return undatedBaskets;
  }

  public boolean hasAnsweredProbe() {
    return logEndBound != Long.MAX_VALUE;
  }

  /**
   * Returns whether the verified position covers all that one copy had logged at some time in this
   * term, and thus every sequence that was published before it.
   */
  boolean hasVerifiedLogEnd() {
    return verified.getSequence() >= logEndBound;
  }

  /**
   * Returns when {@code position} was last known to be current, by a probe or a heartbeat, or 0.
   */
  private long getConfirmedMillis(SitePosition position) {
    for (SiteCopy copy : getCopies()) {
      if (copy.status().getLoggedSequence() == verified.getSequence()) {
        long contactMillis =
            loop.currentTimeMillis()
                - TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - copy.lastContactNanos());
        if (contactMillis > verified.getTimeMillis() && provesFreshness(copy.status())) {
          verified.confirm(0, contactMillis);
        }
      }
    }
    if (position.sequence() >= verified.getSequence()) {
      return verified.getTimeMillis();
    }
    long timeMillis = 0;
    for (VerifiedPosition earlier : earlierPositions.reversed()) {
      if (earlier.getSequence() <= position.sequence()) {
        timeMillis = Math.max(timeMillis, earlier.getTimeMillis());
        // A position is at least as fresh as its predecessors.
        if (earlier.getSequence() == position.sequence() && earlier.getTimeMillis() > 0) {
          break;
        }
      }
    }
    return timeMillis;
  }

  /**
   * Returns the lower of {@code millis} and {@link #getConfirmedMillis}, mostly without reading the
   * heartbeats.
   */
  public long limitToConfirmedMillis(SitePosition position, long millis) {
    return position.sequence() >= verified.getSequence() && verified.getTimeMillis() >= millis
        ? millis
        : Math.min(millis, getConfirmedMillis(position));
  }

  /**
   * Returns the position that an answer names if the site has been counted up to {@code counted}. A
   * site that has counted nothing is not presented as empty.
   */
  public SitePosition selectAnswerPosition(SitePosition counted, Cut minimum) {
    return counted.sequence() == 0
        ? verified.getPosition()
        : SitePosition.max(counted, minimum.getPosition(getName()));
  }

  /** Takes the site's epoch from its last heartbeats, and selects the serving copies again. */
  void followCopies() {
    cacheRevision = -1;
    for (SiteCopy copy : getCopies()) {
      SiteEpochs.findEstablishedEpoch(copy.status())
          .filter(epoch -> SiteEpochs.isSuccessor(epoch, knownEpoch))
          .filter(_ -> !SiteEpochs.hasEnded(copy.status(), loggedDirective))
          .ifPresent(epoch -> knownEpoch = epoch);
    }
  }

  public List<SiteCopy> getCopies() {
    return copies.getCopies();
  }

  public long findHighestHistoryId() {
    return children.findHighestHistoryId(getName());
  }

  /** Returns the reads of this site since the last call. */
  public long takeVisitCount() {
    long count = visitCount;
    visitCount = 0;
    return count;
  }

  public List<SiteCopy> getServingCopies() {
    visitCount++;
    if (cacheRevision != copies.getRevision()) {
      selectServingCopies();
    }
    return servingCopies;
  }

  /** Drops the serving copies that have fallen silent, which raises no event. */
  void checkSilence(long nowNanos) {
    if (!servingCopies.isEmpty() && nowNanos - cacheExpiryNanos >= 0) {
      selectServingCopies();
    }
  }

  private void selectServingCopies() {
    List<SiteCopy> serving = new ArrayList<>(getCopies());
    serving.removeIf(copy -> !isServing(copy));
    long contactNanos = Long.MAX_VALUE;
    for (SiteCopy copy : serving) {
      contactNanos = Math.min(contactNanos, copy.lastContactNanos());
    }
    servingCopies = serving.size() == getCopies().size() ? getCopies() : List.copyOf(serving);
    cacheRevision = copies.getRevision();
    cacheExpiryNanos = contactNanos + UNREACHABLE_SILENCE.toNanos();
  }

  public boolean isUnreachable() {
    return getServingCopies().isEmpty();
  }

  /**
   * Returns the copies to ask for counts. One that no second voter confirms cannot prove that it
   * has every write, but it can count those that it has.
   */
  List<SiteCopy> getCountingCopies() {
    List<SiteCopy> serving = getServingCopies();
    return serving.isEmpty()
        ? getCopies().stream()
            .filter(copy ->
                isReachable(copy) && copy.status().hasCommitted() && !isReplaced(copy.status()))
            .toList()
        : serving;
  }

  public boolean canCount() {
    return !getCountingCopies().isEmpty();
  }

  /** Returns whether any node is heard, even one that does not serve. */
  public boolean hasReachableNode() {
    return getCopies().stream().anyMatch(this::isReachable);
  }

  public boolean hasBeenReachableFor(Duration duration) {
    return getServingCopies().stream()
        .anyMatch(copy -> loop.nanoTime() - copy.servingSinceNanos() > duration.toNanos());
  }

  /** Returns the newest position in a heartbeat. It is a hint until a probe has verified it. */
  public SitePosition getReportedPosition() {
    return getServingCopies().stream()
        .map(copy -> Positions.decode(copy.status().getCommitted()))
        .reduce(SitePosition.ORIGIN, SitePosition::max);
  }

  public SitePosition getLatestPosition() {
    return SitePosition.max(verified.getPosition(), getReportedPosition());
  }

  public boolean isServing(SiteCopy copy) {
    return isReachable(copy) && provesFreshness(copy.status());
  }

  private boolean provesFreshness(CopyStatus report) {
    return report.hasCommitted() && !report.getUnconfirmed() && !isReplaced(report);
  }

  /**
   * Returns whether writes may bypass the copy of {@code report}. A copy without a spare answers
   * alone, so only the coordinators can keep a lost machine that returns from answering.
   */
  public boolean isReplaced(CopyStatus report) {
    return report.getHistoryId() != knownEpoch.getHistoryId()
        || SiteEpochs.hasEnded(report, loggedDirective)
        || (SiteEpochs.isEstablished(knownEpoch)
            && report.getEpoch() < knownEpoch.getNumber()
            && SiteEpochs.listCopies(knownEpoch).stream()
                .noneMatch(copy -> SiteEpochs.isFromMember(report, copy)));
  }

  boolean isReachable(SiteCopy copy) {
    return copy.isConnected()
        && loop.nanoTime() - copy.lastContactNanos() < UNREACHABLE_SILENCE.toNanos();
  }
}
