package io.bordermine.node.configuration;

import io.bordermine.core.Validation;
import io.bordermine.runtime.transport.LinkLimit;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One site. {@code primary}, {@code replica} and {@code spares} are process ids.
 *
 * @param link emulates a slow uplink for each copy. It only adds delay, so set it only to measure
 *     wide-area behavior on one machine; see journal/decisions/transport.md.
 */
public record SiteConfiguration(
    String id, String primary, String replica, List<String> spares, @Nullable LinkLimit link) {
  public SiteConfiguration {
    Validation.checkIdentifier("site id", id);
  }

  /** {@code processIds} lists the primary, the replica and then the spares. */
  public static SiteConfiguration fromProcessIds(
      String id, List<String> processIds, @Nullable LinkLimit link) {
    return new SiteConfiguration(
        id, processIds.get(0), processIds.get(1), processIds.stream().skip(2).toList(), link);
  }

  /** Returns the conventional id of a process that hosts only one node of {@code site}. */
  public static String formatProcessId(String site, int nodeIndex) {
    return switch (nodeIndex) {
      case 0 -> site + "-primary";
      case 1 -> site + "-replica";
      case 2 -> site + "-spare";
      default -> site + "-spare-" + (nodeIndex - 1);
    };
  }

  /** Returns the directory of the log of {@code site} in a process's {@code dataDirectory}. */
  public static Path resolveLogDirectory(Path dataDirectory, String site) {
    return dataDirectory.resolve("sites", site);
  }

  /** Returns the primary, the replica and then the spares. */
  public List<String> getProcessIds() {
    return Stream.concat(Stream.of(primary, replica), spares.stream()).toList();
  }
}
