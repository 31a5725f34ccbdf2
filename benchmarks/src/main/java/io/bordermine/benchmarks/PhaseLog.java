package io.bordermine.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads lines like those of {@code replay}: {@code [2027-01-08T16:00:00Z, ...] phase: NAME}. */
public final class PhaseLog {
  private static final Pattern PHASE_LINE = Pattern.compile("\\[([^,\\]]+).*] phase: (.*)");

  private PhaseLog() {}

  /** Returns the phases' names by their start times. */
  public static NavigableMap<Instant, String> readPhases(Path file) throws IOException {
    NavigableMap<Instant, String> phases = new TreeMap<>();
    for (String line : Files.readAllLines(file)) {
      Matcher match = PHASE_LINE.matcher(line);
      if (match.matches()) {
        phases.put(Instant.parse(match.group(1)), match.group(2));
      }
    }
    return phases;
  }
}
