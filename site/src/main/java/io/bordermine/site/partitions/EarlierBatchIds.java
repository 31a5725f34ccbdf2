package io.bordermine.site.partitions;

import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.wire.Origin;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads what {@code ingest} of the releases before 0.5.0 encoded in its batch ids. */
final class EarlierBatchIds {
  /** Releases 0.2.0 to 0.4.0: the routing, the source, a number and any number of a part. */
  private static final Pattern ID =
      Pattern.compile(
          "(?<routing>ingest|spread)\\.(?<source>.+)\\.[0-9a-f]{8}[-_0-9a-f]{8,}(\\.\\d{1,6})?");

  private static final Pattern FIRST_RELEASE_ID =
      Pattern.compile(
          "v1\\.(?<source>.+)\\.\\d+\\.(?<routing>site|spread|column)(\\.(x|[-\\d]{10})){2}\\.[.0-9a-f]+");

  /** Without {@code --source}, they named a load by its file and the hash of the path. */
  private static final Pattern PATH_SOURCE = Pattern.compile(".*-[0-9a-f]{8}");

  private EarlierBatchIds() {}

  /** Returns whether the source of {@code insert} is that of every load from one path. */
  static boolean hasPathSource(RecordHeader insert) {
    Matcher id = matchId(insert);
    return id != null && PATH_SOURCE.matcher(id.group("source")).matches();
  }

  /** Returns the source of a batch of any release, or an empty string. */
  static String getSource(RecordHeader insert) {
    Matcher id = matchId(insert);
    return id == null ? insert.fields().getSource() : id.group("source");
  }

  static boolean isSpread(RecordHeader insert) {
    Matcher id = matchId(insert);
    return id != null && id.group("routing").equals("spread");
  }

  private static @Nullable Matcher matchId(RecordHeader insert) {
    if (insert.fields().getOrigin() != Origin.ORIGIN_EARLIER_RELEASE) {
      return null;
    }
    String batchId = insert.batchId();
    Matcher id = (batchId.startsWith("v1.") ? FIRST_RELEASE_ID : ID).matcher(batchId);
    return id.matches() ? id : null;
  }
}
