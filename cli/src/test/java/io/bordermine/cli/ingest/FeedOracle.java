package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the status and the stored receipts after each attempt of {@code ingest --follow
 * --replace}, by the rules of docs/loading.md. It is told only the times, the arrivals, and the
 * sites that each attempt has reached. A key starts with its site, and a file is named by a number.
 */
final class FeedOracle {
  private final Map<String, String> itemsByKey = new HashMap<>();

  /** By key, the unexpired batches with any version of that receipt. */
  private final Map<String, Set<String>> batchesByKey = new HashMap<>();

  private final Map<Integer, FileState> files = new HashMap<>();
  private final List<Statement> statements = new ArrayList<>();

  record Position(long modifiedTime, int arrivalIndex) {
    boolean isAfter(Position other) {
      return modifiedTime > other.modifiedTime;
    }

    boolean hasInvertedArrival(Position other) {
      return Long.signum(modifiedTime - other.modifiedTime)
              * Integer.signum(arrivalIndex - other.arrivalIndex)
          < 0;
    }
  }

  /**
   * The content of a file at an attempt.
   *
   * @param itemsByKey without voids
   * @param lastKey that of a last line without a line break
   * @param isLastKeyUncertain whether that line ends in an id which the line above lacks
   */
  record Version(
      long size,
      Position position,
      Set<String> sites,
      Map<String, String> itemsByKey,
      @Nullable String lastKey,
      boolean isLastKeyUncertain) {}

  /** A site has got a file's receipt, which was written between those two positions. */
  private record Statement(
      int file, String key, Position earliest, Position latest, boolean isUnconfirmed) {}

  private static final class FileState {
    final Position firstPosition;
    final long firstSize;
    final Set<String> earlierKeys = new HashSet<>();

    /** By key, the items that a site has last got from it, and must not get again. */
    final Map<String, String> appliedItems = new HashMap<>();

    final Set<String> loadedSites = new HashSet<>();
    Version version;

    /** The key and the items that its unterminated line has stored. */
    Map.@Nullable Entry<String, String> unterminatedReceipt;

    FileState(Version first) {
      firstPosition = first.position;
      firstSize = first.size;
      version = first;
      earlierKeys.addAll(first.itemsByKey.keySet());
      earlierKeys.removeIf(key -> first.isLastKeyUncertain && key.equals(first.lastKey));
    }
  }

  boolean isAttempted(int file) {
    return files.containsKey(file);
  }

  @Nullable String getItems(String key) {
    return itemsByKey.get(key);
  }

  List<String> listBaskets() {
    return itemsByKey.values().stream().sorted().toList();
  }

  void storeReceipt(String key, String items, String batch) {
    if (!items.equals(itemsByKey.put(key, items))) {
      batchesByKey.computeIfAbsent(key, _ -> new HashSet<>()).add(batch);
    }
  }

  /** Returns the status of an attempt that has written to {@code sites}. */
  String completeAttempt(int file, Version version, Set<String> sites) {
    FileState state = startAttempt(file, version);
    Set<String> refusingSites =
        sites.stream().filter(site -> loadSite(file, site, null)).collect(Collectors.toSet());
    state.loadedSites.addAll(sites);
    boolean isComplete = state.loadedSites.containsAll(version.sites);
    state.loadedSites.removeAll(refusingSites);
    return !isComplete ? "waiting" : refusingSites.isEmpty() ? "done" : "rejected";
  }

  /** At {@code interruptedSites}, the writes of {@code storedBaskets} have preceded the kill. */
  void killAttempt(
      int file,
      Version version,
      Set<String> sites,
      Set<String> interruptedSites,
      Collection<String> storedBaskets) {
    startAttempt(file, version);
    for (String site : sites) {
      loadSite(file, site, interruptedSites.contains(site) ? storedBaskets : null);
    }
  }

  private FileState startAttempt(int file, Version version) {
    FileState state = files.computeIfAbsent(file, _ -> new FileState(version));
    if (state.version.size != version.size) {
      state.version = version;
      state.loadedSites.clear();
    }
    return state;
  }

  /** Returns whether a receipt must be reported. Without {@code committed}, all writes commit. */
  private boolean loadSite(int file, String site, @Nullable Collection<String> committed) {
    FileState state = requireNonNull(files.get(file));
    expireUnterminatedReceipt(file, state, site);
    boolean hasGrown = state.version.size != state.firstSize;
    boolean isReported = false;
    for (Map.Entry<String, String> receipt : state.version.itemsByKey.entrySet()) {
      String key = receipt.getKey();
      if (!key.startsWith(site)) {
        continue;
      }
      boolean isLast = key.equals(state.version.lastKey);
      boolean isKeyUncertain = isLast && state.version.isLastKeyUncertain;
      boolean isGained = hasGrown && !state.earlierKeys.contains(key);
      List<Statement> rivals = listRivals(file, key, state.firstPosition);
      boolean isApplied = receipt.getValue().equals(state.appliedItems.get(key));
      boolean isOutdated =
          isApplied
              || (!isGained
                  && rivals.stream()
                      .anyMatch(rival ->
                          !rival.isUnconfirmed && !hasUncertainOrder(state.firstPosition, rival)));
      boolean isUncertain = !isOutdated && (isKeyUncertain || !rivals.isEmpty());
      String stored = itemsByKey.get(key);
      Position latest = isGained ? state.version.position : state.firstPosition;
      if (!isApplied
          && (stored == null
              || stored.equals(receipt.getValue())
              || !(isOutdated || isUncertain))) {
        // Whether or not the write commits.
        statements.add(new Statement(file, key, state.firstPosition, latest, true));
      }
      if (isApplied || (stored != null && (isOutdated || isUncertain))) {
        isReported |= isUncertain && !receipt.getValue().equals(stored);
      } else if (committed == null || committed.contains(receipt.getValue())) {
        storeReceipt(key, receipt.getValue(), file + (isLast ? ".last" : ""));
        state.unterminatedReceipt = isLast ? receipt : state.unterminatedReceipt;
      }
      if (receipt.getValue().equals(itemsByKey.get(key))
          && (committed == null || !receipt.getValue().equals(stored))) {
        state.appliedItems.put(key, receipt.getValue());
      }
      if (committed == null && (isKeyUncertain || !hasGrown || !isUncertain)) {
        statements.add(new Statement(file, key, state.firstPosition, latest, isKeyUncertain));
        if (!isKeyUncertain) {
          state.earlierKeys.add(key);
        }
      }
    }
    return isReported;
  }

  /** A site keeps a batch whose receipt has replaced that of another. */
  private void expireUnterminatedReceipt(int file, FileState state, String site) {
    Map.Entry<String, String> receipt = state.unterminatedReceipt;
    if (receipt == null
        || !receipt.getKey().startsWith(site)
        || receipt.getValue().equals(state.version.itemsByKey.get(receipt.getKey()))) {
      return;
    }
    state.unterminatedReceipt = null;
    state.appliedItems.remove(receipt.getKey());
    Set<String> batches = requireNonNull(batchesByKey.get(receipt.getKey()));
    if (batches.size() == 1 || !receipt.getValue().equals(itemsByKey.get(receipt.getKey()))) {
      batches.remove(file + ".last");
      itemsByKey.remove(receipt.getKey(), receipt.getValue());
    }
  }

  /** Returns the statements of other files that are, or may be, newer than {@code position}. */
  private List<Statement> listRivals(int file, String key, Position position) {
    return statements.stream()
        .filter(other -> other.file != file && other.key.equals(key))
        .filter(other -> other.earliest.isAfter(position) || hasUncertainOrder(position, other))
        .toList();
  }

  private static boolean hasUncertainOrder(Position position, Statement other) {
    return position.hasInvertedArrival(other.earliest)
        || position.hasInvertedArrival(other.latest)
        || other.earliest.isAfter(position) != other.latest.isAfter(position);
  }
}
