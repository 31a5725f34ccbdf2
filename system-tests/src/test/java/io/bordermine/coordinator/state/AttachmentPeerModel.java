package io.bordermine.coordinator.state;

import io.bordermine.coordinator.state.documents.PeerValues;
import java.util.concurrent.CompletableFuture;

/** Knows the attachments of the running peers without a message. Only the polls copy them. */
record AttachmentPeerModel(RaftModel group, String id) implements PeerValues {
  @Override
  public CompletableFuture<Void> fetchIfAbsent(String key) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean isOnMajority(String key) {
    return group.listPeers(id).stream()
        .anyMatch(peer -> peer.isRunning() && peer.store.getAttachmentFiles().containsKey(key));
  }

  @Override
  public boolean isAbsentOnAllPeers(String key) {
    return !isOnMajority(key) && group.listPeers(id).stream().allMatch(RaftModelNode::isRunning);
  }
}
