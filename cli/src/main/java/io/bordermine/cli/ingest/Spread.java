package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Digests;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.security.MessageDigest;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Divides an input among all sites, for {@code --spread}. */
final class Spread {
  private static final int CLAIM_BYTES = 16;

  private Spread() {}

  /** Returns a share of each date for each of {@code sites}, which may be empty. */
  static List<Partition> divideBaskets(List<Partition> partitions, List<String> sites) {
    Map<@Nullable LocalDate, List<IntList>> basketsByDate =
        new TreeMap<>(Comparator.nullsFirst(Comparator.naturalOrder()));
    for (Partition partition : partitions) {
      basketsByDate
          .computeIfAbsent(partition.date(), _ -> new ArrayList<>())
          .add(partition.baskets());
    }
    List<Partition> shares = new ArrayList<>();
    basketsByDate.forEach((date, lists) -> {
      int firstShare = shares.size();
      sites.forEach(site -> shares.add(new Partition(site, date, new IntArrayList())));
      int shareSize = Math.ceilDiv(lists.stream().mapToInt(IntList::size).sum(), sites.size());
      int blockSize = Math.clamp(shareSize, 1, SpooledInput.MAX_BATCH_BASKETS);
      int offset = 0;
      for (IntList baskets : lists) {
        for (int index = 0; index < baskets.size(); index++) {
          Partition share = shares.get(firstShare + offset++ / blockSize % sites.size());
          share.baskets().add(baskets.getInt(index));
        }
      }
    });
    return shares;
  }

  /** Returns a hash that is equal for two inputs only if every site gets the same baskets. */
  static String computeClaim(SpooledInput input, List<Partition> shares) {
    MessageDigest digest = Digests.createSha256();
    for (Partition share : shares) {
      String line =
          "%s %s %d %d\n"
              .formatted(
                  share.site(),
                  share.date(),
                  share.baskets().size(),
                  input.computeContentHash(share.baskets()));
      digest.update(line.getBytes(UTF_8));
    }
    return HexFormat.of().formatHex(digest.digest(), 0, CLAIM_BYTES);
  }
}
