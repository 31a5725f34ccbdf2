package io.bordermine.workload.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Every request of every client, in any order. Thread-safe. */
public final class History {
  private final List<Write> writes = new ArrayList<>();
  private final List<Query> queries = new ArrayList<>();
  private final List<Absence> absences = new ArrayList<>();
  private final List<Lookup> lookups = new ArrayList<>();
  private final Map<Level, Map<String, String>> levels = new HashMap<>();

  private record Level(long catalogVersion, String name) {}

  private record Absence(String site, long fromNanos, long toNanos) {}

  public synchronized void addWrite(Write write) {
    writes.add(write);
  }

  public synchronized void addQuery(Query query) {
    queries.add(query);
  }

  public synchronized void addLookup(Lookup lookup) {
    lookups.add(lookup);
  }

  /** Declares the value of each item at one level of one catalog version. */
  public synchronized void addCatalogLevel(
      long catalogVersion, String level, Map<String, String> valuesByItem) {
    levels.put(new Level(catalogVersion, level), Map.copyOf(valuesByItem));
  }

  /** Declares a period in which a site may be no member: before it joins or after it is retired. */
  public synchronized void allowAbsence(String site, long fromNanos, long toNanos) {
    absences.add(new Absence(site, fromNanos, toNanos));
  }

  public synchronized List<Write> getWrites() {
    return List.copyOf(writes);
  }

  public synchronized List<Query> getQueries() {
    return List.copyOf(queries);
  }

  public synchronized List<Lookup> getLookups() {
    return List.copyOf(lookups);
  }

  synchronized Map<String, String> getLevelValues(long catalogVersion, String name) {
    Level level = new Level(catalogVersion, name);
    return Objects.requireNonNull(levels.get(level), () -> level + " was not recorded");
  }

  synchronized boolean isAbsenceAllowed(String site, long fromNanos, long toNanos) {
    return absences.stream()
        .anyMatch(absence ->
            absence.site().equals(site)
                && absence.fromNanos() <= toNanos
                && fromNanos <= absence.toNanos());
  }
}
