package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.SiteEpochs;
import io.bordermine.coordinator.state.wire.SitePair;
import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The addresses of one site's nodes. The roles are those with which a new site starts. */
public record SiteNodes(
    String site, NodeEndpoint primary, NodeEndpoint replica, List<NodeEndpoint> spares) {
  public static SiteNodes fromRecord(SiteRecord record) {
    SitePair pair = record.getPair();
    return new SiteNodes(
        pair.getSite(), pair.getPrimary(), pair.getReplica(), record.getSparesList());
  }

  /** {@code nodes} lists the primary, the replica and then the spares. */
  public static SiteNodes fromList(String site, List<NodeEndpoint> nodes) {
    return new SiteNodes(site, nodes.get(0), nodes.get(1), nodes.stream().skip(2).toList());
  }

  /** Returns the primary, the replica and then the spares. */
  public List<NodeEndpoint> listNodes() {
    return Stream.concat(Stream.of(primary, replica), spares.stream()).toList();
  }

  public List<String> listNodeIds() {
    return listNodes().stream().map(NodeEndpoint::getId).toList();
  }

  public Optional<NodeEndpoint> findNode(String id) {
    return listNodes().stream().filter(node -> node.getId().equals(id)).findFirst();
  }

  /** Returns these nodes with the roles that they have in {@code epoch}. */
  public SiteNodes withRoles(SiteEpoch epoch) {
    Stream<NodeEndpoint> copies =
        SiteEpochs.listCopies(epoch).stream()
            .map(copy -> findNode(copy.getNode().getId()).orElse(copy.getNode()));
    return fromList(site, Stream.concat(copies, listNodes().stream()).distinct().toList());
  }

  /** Puts {@code endpoint} at the index of the node {@code id}, or last if there is none. */
  public SiteNodes substituteNode(String id, NodeEndpoint endpoint) {
    Stream<NodeEndpoint> nodes =
        listNodes().stream().map(node -> node.getId().equals(id) ? endpoint : node);
    return fromList(site, Stream.concat(nodes, Stream.of(endpoint)).distinct().toList());
  }

  /** Returns the epoch from which the nodes of a new site start their first one. */
  public SiteEpoch createSeedEpoch() {
    return SiteEpoch.newBuilder()
        .addMembers(SiteMember.newBuilder().setNode(primary))
        .addMembers(SiteMember.newBuilder().setNode(replica))
        .build();
  }

  public SiteRecord toRecord(long joinedVersion) {
    return applyTo(SiteRecord.newBuilder().setJoinedVersion(joinedVersion).build()).build();
  }

  /** Returns {@code record} with these nodes. */
  public SiteRecord.Builder applyTo(SiteRecord record) {
    return record.toBuilder()
        .setPair(record.getPair().toBuilder().setSite(site).setPrimary(primary).setReplica(replica))
        .clearSpares()
        .addAllSpares(spares);
  }
}
