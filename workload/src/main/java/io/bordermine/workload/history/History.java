package io.bordermine.workload.history;

import java.util.ArrayList;
import java.util.List;

/** Every request of every client, in any order. Thread-safe. */
public final class History {
  private final List<Write> writes = new ArrayList<>();
  private final List<Query> queries = new ArrayList<>();
  private final List<Absence> absences = new ArrayList<>();

  private record Absence(String site, long fromNanos, long toNanos) {}

  public synchronized void addWrite(Write write) {
    writes.add(write);
  }

  public synchronized void addQuery(Query query) {
    queries.add(query);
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

  synchronized boolean isAbsenceAllowed(String site, long fromNanos, long toNanos) {
    return absences.stream()
        .anyMatch(absence ->
            absence.site().equals(site)
                && absence.fromNanos() <= toNanos
                && fromNanos <= absence.toNanos());
  }
}
