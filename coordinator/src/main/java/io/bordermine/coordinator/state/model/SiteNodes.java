package io.bordermine.coordinator.state.model;

import io.bordermine.coordinator.state.wire.SiteRecord;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The nodes of one site when it joins. A spare holds no copy until it replaces another node. */
public record SiteNodes(
    String site, NodeEndpoint primary, NodeEndpoint replica, List<NodeEndpoint> spares) {
  public static SiteNodes fromRecord(SiteRecord record) {
    SiteAssignment assignment = record.getAssignment();
    return new SiteNodes(
        assignment.getSite(),
        assignment.getPrimary(),
        assignment.getReplica(),
        record.getSparesList());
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

  /** Returns the node that holds the other copy; empty unless {@code id} holds one. */
  public Optional<NodeEndpoint> findPeer(String id) {
    if (id.equals(primary.getId())) {
      return Optional.of(replica);
    }
    return id.equals(replica.getId()) ? Optional.of(primary) : Optional.empty();
  }

  /** Assigns the two copies. All other nodes become spares. */
  public SiteNodes assignCopies(NodeEndpoint newPrimary, NodeEndpoint newReplica) {
    List<NodeEndpoint> others = new ArrayList<>(spares);
    others.addAll(List.of(primary, replica));
    others.removeIf(node -> List.of(newPrimary.getId(), newReplica.getId()).contains(node.getId()));
    return new SiteNodes(site, newPrimary, newReplica, List.copyOf(others));
  }

  /** Puts {@code endpoint} in the role of the node {@code id}. */
  public SiteNodes substituteNode(String id, NodeEndpoint endpoint) {
    List<NodeEndpoint> nodes =
        listNodes().stream().map(node -> node.getId().equals(id) ? endpoint : node).toList();
    return new SiteNodes(site, nodes.get(0), nodes.get(1), nodes.subList(2, nodes.size()));
  }

  public SiteRecord toRecord(long joinedVersion, long epoch) {
    return SiteRecord.newBuilder()
        .setAssignment(
            SiteAssignment.newBuilder()
                .setSite(site)
                .setEpoch(epoch)
                .setPrimary(primary)
                .setReplica(replica))
        .setJoinedVersion(joinedVersion)
        .addAllSpares(spares)
        .build();
  }
}
