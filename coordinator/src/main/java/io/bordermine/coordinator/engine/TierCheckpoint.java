package io.bordermine.coordinator.engine;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.StoredTier;
import io.bordermine.protocol.wire.StoredTiers;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The stored form of the tiers, which makes a restart or a failover warm. */
final class TierCheckpoint {
  private static final int FORMAT_VERSION = 3;

  private TierCheckpoint() {}

  /** A tier's content, owned by the holder. */
  record Entry(Floor floor, TierCounts counts) {}

  static byte[] encode(List<Entry> entries, SiteDirectory sites) {
    StoredTiers.Builder stored =
        StoredTiers.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .putAllJoinedVersions(getJoinedVersions(sites));
    for (Entry entry : entries) {
      TierCounts counts = entry.counts();
      StoredTier.Builder tier =
          stored
              .addTiersBuilder()
              .setFloorSupport(entry.floor().support())
              .setPlan(counts.getSharedPlan().getChain())
              .setTotals(VectorCodec.encode(SparseVector.fromDense(counts.getTotals(), 0)))
              .setExcesses(VectorCodec.encode(counts.getExcesses().compact()))
              .putAllItemExcesses(counts.getItemExcesses());
      sites
          .toCut(counts.getCut())
          .positions()
          .forEach((site, position) -> tier.putCut(site, Positions.encode(position)));
    }
    return stored.build().toByteArray();
  }

  /**
   * Returns the stored tiers, or none if they include a site that is no longer a member. A site
   * that has joined since is counted from its origin.
   */
  static List<Entry> decode(byte[] bytes, SiteDirectory sites) {
    StoredTiers stored;
    try {
      stored = StoredTiers.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    if (stored.getFormatVersion() != FORMAT_VERSION
        || !getJoinedVersions(sites)
            .entrySet()
            .containsAll(stored.getJoinedVersionsMap().entrySet())) {
      return List.of();
    }
    return stored.getTiersList().stream().map(tier -> decodeTier(tier, sites)).toList();
  }

  private static Entry decodeTier(StoredTier tier, SiteDirectory sites) {
    Map<String, SitePosition> positions = new HashMap<>();
    tier.getCutMap().forEach((site, position) -> positions.put(site, Positions.decode(position)));
    TierCounts counts =
        new TierCounts(SharedPlan.decode(tier.getPlan()), sites.toPositions(new Cut(positions)));
    counts.add(
        new CountChanges(
            VectorCodec.decode(tier.getTotals()),
            VectorCodec.decode(tier.getExcesses()),
            tier.getItemExcessesMap()));
    return new Entry(new Floor(tier.getFloorSupport()), counts);
  }

  private static Map<String, Long> getJoinedVersions(SiteDirectory sites) {
    return sites.getMembership().members().stream()
        .collect(Collectors.toMap(Membership.Member::site, Membership.Member::joinedVersion));
  }
}
