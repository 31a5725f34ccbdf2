package io.bordermine.systemtests.loading.model;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one command has stored in one partition. */
final class Write {
  enum Kind {
    RECEIPTS,
    SNAPSHOT,
    BATCHES
  }

  final @Nullable LocalDate date;
  final Command.LoadKey key;
  final List<Version> versions = new ArrayList<>();

  /** The ids of the receipts that the command brought, but did not store. */
  final Set<List<String>> skippedIds = new HashSet<>();

  /** The overwrite that has replaced this write, and those that have replaced that one. */
  final List<Write> overwrites = new ArrayList<>();

  /** Tells for each voided id whether its void has matched a receipt. */
  final Map<List<String>, Boolean> tombstones = new HashMap<>();

  /** Null for a write of an earlier release, until it is adopted. */
  @Nullable Kind kind;

  List<String> idFields = List.of();
  @Nullable Object claim;
  @Nullable DayRule dayRule;
  Command.DateOption dateOption = Command.DateOption.DATE;

  /** The last date for which this write blocks files, while its own date is unconfirmed. */
  @Nullable LocalDate lastBlockedDate;

  boolean needsAdoption;

  boolean isNamedLoad;
  boolean holdsOnlyDating;

  boolean isOverwrite;
  boolean isOverwritten;
  boolean isExpired;

  /** Whether the automatic window has taken the write out of the answers. */
  boolean isRetained;

  Write(@Nullable LocalDate date, Command.LoadKey key, @Nullable Kind kind) {
    this.date = date;
    this.key = key;
    this.kind = kind;
  }

  /** One stored basket. {@code correction} is the write that has taken it out of the window. */
  static final class Version {
    final Basket basket;
    @Nullable Write correction;

    /** The first overwrite of its date, which supersedes it even if it was corrected before. */
    @Nullable Write overwrite;

    Version(Basket basket) {
      this.basket = basket;
    }
  }

  void addBasket(Basket basket) {
    versions.add(new Version(basket));
  }

  List<Version> listLiveVersions() {
    return versions.stream().filter(version -> version.correction == null).toList();
  }

  boolean hasContent() {
    return !versions.isEmpty() || !tombstones.isEmpty() || claim != null || isOverwrite;
  }

  boolean hasDatedBaskets() {
    return holdsOnlyDating || !versions.isEmpty() || !tombstones.isEmpty();
  }

  boolean hasBasketsWithoutIds() {
    return claim != null || versions.stream().anyMatch(version -> version.basket.id().isEmpty());
  }

  /** Until its adoption, a write of an earlier release has unnamed values, the till's first. */
  boolean hasSuperseded(Basket receipt) {
    List<String> id = kind == null ? receipt.id().reversed() : receipt.id();
    return versions.stream()
        .filter(version -> isUnexpired(version.correction) || isUnexpired(version.overwrite))
        .anyMatch(version ->
            version.basket.id().equals(id) && version.basket.items().equals(receipt.items()));
  }

  private static boolean isUnexpired(@Nullable Write write) {
    return write != null && !write.isExpired;
  }

  /** Returns whether an overwrite has replaced this write, and none stands for it any more. */
  boolean isObsolete() {
    return isOverwritten && overwrites.stream().allMatch(overwrite -> overwrite.isExpired);
  }

  boolean hasSubmitted(List<String> id) {
    return skippedIds.contains(id)
        || versions.stream().anyMatch(version -> version.basket.id().equals(id));
  }
}
