package io.bordermine.coordinator;

import java.util.concurrent.CompletableFuture;

/** Durable storage of the encoded item catalog on all coordinators. Methods do not block. */
public interface CatalogStore {
  /** Returns the same instance until the catalog changes; it is empty if none was saved. */
  byte[] getCatalog();

  CompletableFuture<Void> saveCatalog(byte[] catalog);
}
