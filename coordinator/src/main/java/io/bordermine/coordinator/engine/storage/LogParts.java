package io.bordermine.coordinator.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/**
 * Assigns payloads to the files of a segment. Those of one part become obsolete together, so
 * merging the vectors of a group of sites frees their space at once. The numbers are a stored
 * format.
 */
public final class LogParts {
  public static final int GROUP_COUNT = 32;

  /** The file with all headers, and with the payloads of a small log. */
  static final int MAIN = 0;

  /** The plans and checkpoints. */
  static final int TIERS = 2 * GROUP_COUNT + 1;

  private LogParts() {}

  public static int computeGroup(String site) {
    CRC32C checksum = new CRC32C();
    checksum.update(site.getBytes(UTF_8));
    return (int) (checksum.getValue() % GROUP_COUNT);
  }

  static int getVectorPart(int group) {
    return 1 + group;
  }

  static boolean isVectorPart(int part) {
    return part > MAIN && part <= GROUP_COUNT;
  }

  /** A forecast lasts a day, and would keep the replies around it from being deleted. */
  static int getForecastPart(int group) {
    return 1 + GROUP_COUNT + group;
  }

  /** Returns whether {@code part} can have vectors or forecasts of {@code group}. */
  static boolean mayHaveGroup(int part, int group) {
    return part == MAIN || part == getVectorPart(group) || part == getForecastPart(group);
  }
}
