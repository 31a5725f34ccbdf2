package io.bordermine.site.replication;

import io.bordermine.core.BordermineException;
import io.bordermine.core.SitePosition;
import io.bordermine.site.WindowSettings;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.partitions.WritePlanner;
import io.bordermine.site.partitions.WriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * New writes that share one sync. It is filled on the event loop, and decided and appended in the
 * disk queue, where that may read the log.
 */
final class WriteGroup {
  private final Copy copy;
  private final WritePlanner planner;
  private final List<Member> members = new ArrayList<>();
  private final Set<String> batchIds = new HashSet<>();
  private final long timeMillis;
  private final SitePosition tail;
  private long payloadBytes;
  private boolean hasExpiry;
  private boolean hasInsertWithIds;
  private boolean hasExclusiveWrite;

  /**
   * The result or the refusal of a write.
   *
   * @param sequence the end of the log that it rests on, which must be committed before the reply
   * @param hasRecords whether the write has appended any
   */
  record Decision(
      @Nullable WriteResult result,
      @Nullable BordermineException refusal,
      long sequence,
      boolean hasRecords) {}

  private record Member(
      RecordHeader.Stamp stamp,
      WritePlanner.Command<WriteResult> command,
      Consumer<Decision> onDecision) {}

  WriteGroup(Copy copy, WritePlanner planner) {
    this.copy = copy;
    this.planner = planner;
    tail = copy.getIndex().getTail();
    // A node without a stored clock reading trusts the time of the last record.
    timeMillis = copy.clocks().computeMedianMillis();
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  /** Returns false if the group is full, or if {@code request} must see a member in the log. */
  boolean canAdd(WriteRequest request) {
    boolean dependsOnMembers =
        hasExclusiveWrite
            || isExclusive(request)
            || batchIds.contains(request.batchId())
            || switch (request) {
              case WriteRequest.Insert insert ->
                  hasExpiry && (insert.batch().hashes() != null || insert.options().load() != null);
              case WriteRequest.Expiry expiry -> !expiry.force() && hasInsertWithIds;
              default -> false;
            };
    return isEmpty() || (!dependsOnMembers && payloadBytes < copy.settings().log().groupBytes());
  }

  private static boolean isExclusive(WriteRequest request) {
    return request instanceof WriteRequest.Insert insert
        ? insert.options().revisesBatches()
        : !(request instanceof WriteRequest.Expiry);
  }

  /**
   * Adds a write that repeats no record. {@code onDecision} runs on the event loop: at once if the
   * write's date or batch id is refused, and else after {@link #appendRecords}.
   */
  void addWrite(WriteRequest request, Consumer<Decision> onDecision) {
    var stamp = new RecordHeader.Stamp(timeMillis, copy.runtime().random().nextLong());
    try {
      members.add(new Member(stamp, prepareCommand(request), onDecision));
      batchIds.add(request.batchId());
      hasExclusiveWrite |= isExclusive(request);
    } catch (BordermineException e) {
      onDecision.accept(new Decision(null, e, tail.sequence(), false));
    }
  }

  private WritePlanner.Command<WriteResult> prepareCommand(WriteRequest request) {
    return switch (request) {
      case WriteRequest.Insert insert -> prepareInsert(insert);
      case WriteRequest.Expiry expiry -> prepareExpiry(expiry);
      case WriteRequest.Relocation relocation ->
          _ -> planner.relocateBatch(relocation.insertSequence());
      case WriteRequest.PartitionCommand command -> {
        command.precondition().run();
        yield _ -> {
          command.command().runCommand(planner);
          return new WriteResult(planner.getSequence(), 0, false);
        };
      }
      case WriteRequest.ReadBarrier _ ->
          throw new IllegalArgumentException("a barrier has no group");
    };
  }

  private WritePlanner.Command<WriteResult> prepareInsert(WriteRequest.Insert insert) {
    copy.coordinatorRecord().requireMembership();
    int epochDay = insert.epochDay().getAsInt();
    payloadBytes += insert.batch().payload().length;
    hasInsertWithIds |= insert.batch().hashes() != null;
    return _ ->
        planner.insertBatch(
            insert.batchId(),
            insert.batch(),
            epochDay,
            insert.statedDate() == null,
            insert.options(),
            insert.conditions());
  }

  private WritePlanner.Command<WriteResult> prepareExpiry(WriteRequest.Expiry expiry) {
    copy.coordinatorRecord().requireMembership();
    RecordHeader insert = copy.getIndex().findInsert(expiry.batchId());
    if (insert == null) {
      throw WritePlanner.createMissingBatchError(copy.settings().getSite(), expiry.batchId());
    }
    hasExpiry = true;
    int firstWindowDay =
        WindowSettings.decode(copy.coordinatorRecord().getSettings()).computeFirstDay(timeMillis);
    return _ ->
        planner.expireBatch(
            insert,
            expiry.force(),
            expiry::ignoresBatch,
            firstWindowDay,
            expiry.fence(),
            expiry.mayPurge());
  }

  /** Makes the records durable, and returns the callbacks that the event loop must run. */
  List<Runnable> appendRecords() throws IOException {
    List<Runnable> callbacks = new ArrayList<>();
    planner.startGroup(tail);
    for (Member member : members) {
      Decision decision = decideWrite(member);
      callbacks.add(() -> member.onDecision.accept(decision));
    }
    planner.finishGroup();
    return callbacks;
  }

  private Decision decideWrite(Member member) throws IOException {
    long previousSequence = planner.getSequence();
    WriteResult result = null;
    BordermineException refusal = null;
    planner.setStamp(member.stamp);
    try {
      result = member.command.runCommand(planner);
    } catch (BordermineException e) {
      refusal = e;
    }
    long sequence = planner.getSequence();
    return new Decision(result, refusal, sequence, sequence > previousSequence);
  }
}
