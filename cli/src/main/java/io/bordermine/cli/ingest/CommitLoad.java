package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.ingest.LoadCounts.Outcome;
import io.bordermine.cli.options.DateOptions;
import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.client.Load;
import io.bordermine.client.Load.Operation;
import io.bordermine.client.LoadAction;
import io.bordermine.client.PartitionEntry;
import io.bordermine.client.PartitionInput;
import io.bordermine.client.RequestBody;
import io.bordermine.client.SiteLoader;
import io.bordermine.client.WriteReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends contents that have one key, and so appear whole or not at all: each date of a create, or
 * all dates of an append or an overwrite. A content of several batches is staged and committed.
 */
final class CommitLoad extends SiteLoad {
  /** The last of {@code batches} is the body of the commit. */
  private record Commit(String id, List<Partition> batches) {}

  private record StagedPart(Commit commit, int number) {}

  private final DateOptions dates;
  private @Nullable Load checkedLoad;
  private List<LoadAction> actions = List.of();

  CommitLoad(SiteInput input, DateOptions dates) {
    super(input);
    this.dates = dates;
  }

  @Override
  public void checkWrites(SiteRequests requests) {
    Load load = loadFactory.apply(requests);
    List<PartitionInput> inputs =
        partitions.stream()
            .map(partition ->
                new PartitionInput(
                    partition.date(),
                    spool.countBaskets(partition.baskets()),
                    spool.computeContentHash(partition.baskets())))
            .toList();
    actions = requests.sendRequest(client -> client.getLoader(site).checkLoad(load, inputs));
    checkedLoad = load;
  }

  @Override
  void claimPartitions(SiteRequests requests) {
    Load load = requireNonNull(checkedLoad);
    requests.sendRequests(
        IntStream.range(0, partitions.size())
            .filter(index -> !isStored(index))
            .mapToObj(index -> Map.entry(createBatchId(), partitions.get(index)))
            .toList(),
        (client, claim) ->
            client.getLoader(site).claimPartition(load, claim.getKey(), claim.getValue().date()));
  }

  @Override
  void previewWrites(SiteRequests requests) {
    Load load = requireNonNull(checkedLoad);
    planCommits(load.getOperation()).forEach(commit -> countBatches(commit, Outcome.INSERTED));
    listOverwritten(load, requests)
        .forEach(stored -> counts.addCount(stored.date(), Outcome.REMOVED, stored.basketCount()));
  }

  @Override
  public void sendWrites(SiteRequests requests) {
    Load load = requireNonNull(checkedLoad);
    List<Commit> commits = planCommits(load.getOperation());
    List<PartitionEntry> overwritten = listOverwritten(load, requests);
    requests.sendRequests(
        commits.stream()
            .flatMap(commit ->
                IntStream.range(1, commit.batches.size())
                    .mapToObj(number -> new StagedPart(commit, number)))
            .toList(),
        (client, part) -> {
          Partition batch = part.commit.batches.get(part.number - 1);
          RequestBody body = spool.encodeBody(batch.baskets());
          client.getLoader(site).stagePart(load, part.commit.id, part.number, batch.date(), body);
          counts.addSentBaskets(batch.baskets().size());
        });
    requests.sendRequests(
        commits,
        (client, commit) -> {
          SiteLoader loader = client.getLoader(site);
          Partition batch = commit.batches.getLast();
          RequestBody body = spool.encodeBody(batch.baskets());
          int partCount = commit.batches.size() - 1;
          countCommit(
              commit,
              overwritten,
              partCount == 0
                  ? loader.writeBatch(load, commit.id, batch.date(), body)
                  : loader.commitParts(load, commit.id, partCount, batch.date(), body));
          counts.addSentBaskets(batch.baskets().size());
        });
  }

  private List<PartitionEntry> listOverwritten(Load load, SiteRequests requests) {
    return load.getOperation() == Operation.OVERWRITE
        ? requests
            .sendRequest(client ->
                client.getLoader(site).listPartitions(dates.getFromDate(), dates.getToDate()))
            .stream()
            .filter(stored ->
                stored.basketCount() > 0 && (stored.date() == null) == (dates.getToDate() == null))
            .toList()
        : List.of();
  }

  /**
   * The reply has only sums. Erased receipts, and what a concurrent write has changed, count for
   * the last date.
   */
  private void countCommit(Commit commit, List<PartitionEntry> overwritten, WriteReply reply) {
    countBatches(commit, reply.basketCount() > 0 ? Outcome.INSERTED : Outcome.PRESENT);
    if (reply.basketCount() > 0 || reply.voidedCount() > 0) {
      long erasedCount =
          commit.batches.stream().mapToLong(batch -> spool.countBaskets(batch.baskets())).sum()
              - reply.basketCount();
      counts.addCount(
          commit.batches.getLast().date(),
          reply.basketCount() > 0 ? Outcome.INSERTED : Outcome.PRESENT,
          -erasedCount);
      counts.addCount(commit.batches.getLast().date(), Outcome.SUPERSEDED, erasedCount);
    }
    long removedCount = reply.removedCount();
    for (PartitionEntry stored : overwritten) {
      long count = Math.min(removedCount, stored.basketCount());
      if (count > 0) {
        counts.addCount(stored.date(), Outcome.REMOVED, count);
      }
      removedCount -= count;
    }
    counts.addCount(commit.batches.getLast().date(), Outcome.REMOVED, removedCount);
  }

  private void countBatches(Commit commit, Outcome outcome) {
    commit.batches.forEach(
        batch -> counts.addCount(batch.date(), outcome, spool.countBaskets(batch.baskets())));
  }

  /** Also counts the baskets that need no request. */
  private List<Commit> planCommits(Operation operation) {
    List<Integer> indexes = IntStream.range(0, partitions.size()).boxed().toList();
    List<Commit> commits = new ArrayList<>();
    for (List<Integer> content :
        operation == Operation.CREATE
            ? indexes.stream().map(List::of).toList()
            : List.of(indexes)) {
      List<Partition> batches =
          content.stream()
              .flatMap(index -> spool.splitBatches(partitions.get(index)).stream())
              .toList();
      if (operation == Operation.OVERWRITE) {
        // An overwrite without baskets empties its dates.
        commits.add(
            new Commit(createBatchId(), batches.isEmpty() ? partitions.subList(0, 1) : batches));
      } else if (content.stream().allMatch(this::isStored)) {
        content.forEach(this::countStored);
      } else if (!batches.isEmpty()) {
        commits.add(new Commit(createBatchId(), batches));
      }
    }
    return commits;
  }

  private boolean isStored(int index) {
    return actions.get(index) == LoadAction.SKIP || actions.get(index) == LoadAction.SUPERSEDED;
  }

  private void countStored(int index) {
    counts.addCount(
        partitions.get(index).date(),
        actions.get(index) == LoadAction.SKIP ? Outcome.PRESENT : Outcome.SUPERSEDED,
        partitions.get(index).baskets().size());
  }
}
