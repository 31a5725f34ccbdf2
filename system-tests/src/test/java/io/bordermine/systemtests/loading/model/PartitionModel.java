package io.bordermine.systemtests.loading.model;

import io.bordermine.systemtests.loading.model.Write.Kind;
import io.bordermine.systemtests.loading.model.Write.Version;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules within one site and date. {@code writes} are its unexpired writes, in order. */
record PartitionModel(List<Write> writes, Set<Refusal> refusals) {
  /** The field of a till's id, which stands for any single text field. */
  static final List<String> UNNAMED_FIELD = List.of("id");

  Stream<Write> streamCurrentWrites() {
    return writes.stream().filter(write -> !write.isOverwritten && !isEmptyOverwrite(write));
  }

  /** An overwrite of a date that had no baskets and got none restricts no later write. */
  boolean isEmptyOverwrite(Write write) {
    return write.isOverwrite
        && write.claim == null
        && write.tombstones.isEmpty()
        && writes.subList(0, writes.indexOf(write) + 1).stream()
            .allMatch(other -> other.versions.isEmpty());
  }

  /** Returns the kind that the first write has fixed. */
  @Nullable Kind getKind() {
    return streamCurrentWrites()
        .filter(Write::hasContent)
        .findFirst()
        .map(write -> write.kind)
        .orElse(null);
  }

  /** A source does not imply new baskets beside adopted ones without ids. */
  boolean isAdditional(Command.LoadKey key) {
    return streamCurrentWrites()
            .anyMatch(write -> write.needsAdoption && write.hasBasketsWithoutIds())
        ? key.statesAdditional()
        : key.isAdditional();
  }

  boolean isOverwritten() {
    return streamCurrentWrites().anyMatch(write -> write.isOverwrite);
  }

  Stream<Write> streamIdWrites() {
    return streamCurrentWrites().filter(write -> write.hasContent() && !write.idFields.isEmpty());
  }

  /** Compares {@code fields} with those of the first write, which a till's addition keeps. */
  boolean hasOtherIdFields(List<String> fields) {
    List<Write> confirmed = streamIdWrites().filter(write -> write.kind != null).toList();
    return confirmed.stream()
        .filter(write -> write.idFields.size() == confirmed.getFirst().idFields.size())
        .map(write -> write.idFields)
        .anyMatch(stored ->
            (stored.equals(UNNAMED_FIELD) || fields.equals(UNNAMED_FIELD))
                ? stored.size() != fields.size()
                : !stored.equals(fields));
  }

  /** Inserts, or with {@code replaces} upserts, {@code receipts} as part of {@code write}. */
  Counts writeReceipts(Write write, List<Basket> receipts, boolean replaces, boolean isTill) {
    Counts counts = Counts.ZERO;
    boolean hasNewVoid =
        receipts.stream()
            .anyMatch(receipt ->
                findTombstone(receipt.id()).isEmpty()
                    && findLiveVersion(receipt.id()).isEmpty()
                    && receipt.items().isEmpty()
                    && (replaces || !isTill));
    for (Basket receipt : receipts) {
      counts =
          counts.add(
              receipt.items().isEmpty()
                  ? writeVoid(write, receipt.id(), replaces, isTill)
                  : writeReceipt(write, receipt, replaces, isTill));
    }
    boolean addsReceipts = counts.inserted() > counts.replaced() || hasNewVoid;
    // A new receipt may be one of the baskets whose ids the site does not know.
    if (addsReceipts
        && !isAdditional(write.key)
        && streamCurrentWrites()
            .anyMatch(other ->
                other.hasBasketsWithoutIds()
                    && !(other.key.isAdditional() && getKind() == Kind.RECEIPTS))) {
      refusals.add(Refusal.OTHER_KIND);
    }
    return counts;
  }

  /** Stores {@code baskets} as the snapshot, unless the partition has an equal one. */
  Counts createSnapshot(Write write, List<Basket> baskets) {
    Kind kind = getKind();
    if (kind == null) {
      baskets.forEach(write::addBasket);
      return Counts.ofInserted(baskets.size());
    }
    List<Write> snapshot =
        streamCurrentWrites()
            .filter(other -> other.kind == Kind.SNAPSHOT && other.hasContent())
            .toList();
    if (kind != Kind.SNAPSHOT) {
      refusals.add(Refusal.OTHER_KIND);
    } else if (snapshot.stream().anyMatch(other -> !Objects.equals(other.claim, write.claim))) {
      refusals.addAll(List.of(Refusal.OTHER_CLAIM, Refusal.OTHER_SNAPSHOT));
    } else if (!hasContent(snapshot, baskets)) {
      refusals.add(Refusal.OTHER_SNAPSHOT);
    }
    write.claim = null;
    return Counts.ofPresent(baskets.size());
  }

  Counts appendBaskets(Write write, List<Basket> baskets) {
    baskets.forEach(write::addBasket);
    return Counts.ofInserted(baskets.size());
  }

  /** Makes {@code baskets} the whole content. Earlier tombstones end. */
  Counts overwriteBaskets(Write write, List<Basket> baskets) {
    List<Version> removed = streamLiveVersions().toList();
    removed.forEach(version -> version.correction = write);
    writes.stream()
        .filter(other -> !other.isOverwritten)
        .flatMap(other -> other.versions.stream())
        .forEach(version -> version.overwrite = write);
    writes.stream()
        .filter(other -> !other.isObsolete())
        .forEach(other -> other.overwrites.add(write));
    writes.forEach(other -> other.isOverwritten = true);
    write.isOverwrite = true;
    baskets.forEach(write::addBasket);
    return Counts.ofInserted(baskets.size()).add(Counts.ofRemoved(removed.size()));
  }

  /** Compares the ids and items of what {@code writes} have stored, in any order. */
  static boolean hasContent(List<Write> writes, List<Basket> baskets) {
    return hasContent(writes, baskets, false);
  }

  static boolean hasContent(List<Write> writes, List<Basket> baskets, boolean comparesHours) {
    return formatContent(
            writes.stream()
                .flatMap(write -> write.versions.stream())
                .map(version -> version.basket),
            comparesHours)
        .equals(formatContent(baskets.stream(), comparesHours));
  }

  private static List<String> formatContent(Stream<Basket> baskets, boolean hasHours) {
    return baskets
        .map(basket ->
            "%s %s %s %s"
                .formatted(
                    basket.date(), basket.id(), basket.items(), hasHours ? basket.hour() : null))
        .sorted()
        .toList();
  }

  private Counts writeReceipt(Write write, Basket receipt, boolean replaces, boolean isTill) {
    Version live = findLiveVersion(receipt.id()).orElse(null);
    Boolean hasMatchedVoid = live == null ? findTombstone(receipt.id()).orElse(null) : null;
    boolean isSuperseded = writes.stream().anyMatch(other -> other.hasSuperseded(receipt));
    boolean comparesHour = replaces && receipt.hour() != null;
    if (live != null
        && live.basket.items().equals(receipt.items())
        && (!comparesHour || Objects.equals(live.basket.hour(), receipt.hour()))) {
      write.skippedIds.add(receipt.id());
      return Counts.PRESENT;
    }
    boolean reinstates = isTill && replaces && Boolean.TRUE.equals(hasMatchedVoid);
    if ((hasMatchedVoid != null && !reinstates) || (isSuperseded && !replaces)) {
      write.skippedIds.add(receipt.id());
      return Counts.CORRECTED;
    }
    write.addBasket(receipt);
    if (live == null) {
      return Counts.INSERTED;
    }
    if (!replaces) {
      refusals.add(Refusal.OTHER_ITEMS);
    }
    live.correction = write;
    return Counts.REPLACED;
  }

  private Counts writeVoid(Write write, List<String> id, boolean replaces, boolean isTill) {
    Version live = findLiveVersion(id).orElse(null);
    if (live != null && !replaces) {
      refusals.add(Refusal.OTHER_ITEMS);
    }
    // In a till's write, only replace=true makes a receipt without items a void.
    if (isTill && !replaces) {
      return Counts.ZERO;
    }
    if (live != null) {
      live.correction = write;
      write.tombstones.put(id, true);
      return Counts.ofRemoved(1);
    }
    Optional<Boolean> hasMatched = findTombstone(id);
    write.tombstones.put(id, hasMatched.orElse(false));
    return hasMatched.orElse(false) ? Counts.ZERO : Counts.UNMATCHED;
  }

  private Stream<Version> streamLiveVersions() {
    return writes.stream().flatMap(write -> write.listLiveVersions().stream());
  }

  private Optional<Version> findLiveVersion(List<String> id) {
    return streamLiveVersions().filter(version -> version.basket.id().equals(id)).findAny();
  }

  /** Returns whether the last void of {@code id} has matched a receipt. */
  private Optional<Boolean> findTombstone(List<String> id) {
    return streamCurrentWrites()
        .flatMap(write -> Stream.ofNullable(write.tombstones.get(id)))
        .reduce((_, last) -> last);
  }
}
