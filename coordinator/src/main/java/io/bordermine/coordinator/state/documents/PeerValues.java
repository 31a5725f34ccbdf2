package io.bordermine.coordinator.state.documents;

import java.util.concurrent.CompletableFuture;

/** What the other coordinators are known to have. Methods are thread-safe and do not block. */
public interface PeerValues {
  /** Downloads the value of {@code key} if only a responsive peer has it. Never fails. */
  CompletableFuture<Void> fetchIfAbsent(String key);

  /** Returns whether the local value of {@code key} is on a majority of the disks. */
  boolean isOnMajority(String key);

  boolean isAbsentOnAllPeers(String key);
}
