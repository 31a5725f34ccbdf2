package io.bordermine.coordinator.state.model;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.wire.DocumentChange;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.coordinator.state.wire.StoredDocument;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The immutable documents of a {@link ClusterState}.
 *
 * @param stagedContent the start of the next document, which arrives in several log entries
 */
public record DocumentSet(
    NavigableMap<String, StoredDocument> byName, long lastVersion, ByteString stagedContent) {
  static final DocumentSet EMPTY =
      new DocumentSet(Collections.emptyNavigableMap(), 0, ByteString.EMPTY);

  DocumentSet applyChange(StateChange change) {
    if (!change.getCatalog().isEmpty()) {
      // Logs and snapshots of release 0.1.0 must give the same version.
      var catalog =
          StoredDocument.newBuilder()
              .setName(DocumentStore.CATALOG_NAME)
              .setVersion(1)
              .setContent(change.getCatalog());
      return applyChange(DocumentChange.newBuilder().addSaved(catalog).setLastVersion(1).build());
    }
    return change.hasDocuments() ? applyChange(change.getDocuments()) : this;
  }

  private DocumentSet applyChange(DocumentChange change) {
    ByteString prefix = stagedContent.substring(0, change.getStagedOffset());
    if (change.getSavedCount() + change.getDeletedNamesCount() == 0) {
      return new DocumentSet(
          byName,
          Math.max(lastVersion, change.getLastVersion()),
          prefix.concat(change.getStagedContent()));
    }
    NavigableMap<String, StoredDocument> next = new TreeMap<>(byName);
    change.getDeletedNamesList().forEach(next::remove);
    for (StoredDocument document : change.getSavedList()) {
      next.put(
          document.getName(),
          document.toBuilder().setContent(prefix.concat(document.getContent())).build());
    }
    return new DocumentSet(
        next, Math.max(lastVersion, change.getLastVersion()), change.getStagedContent());
  }

  DocumentChange.Builder toSnapshot() {
    return DocumentChange.newBuilder()
        .addAllSaved(byName.values())
        .setLastVersion(lastVersion)
        .setStagedContent(stagedContent);
  }

  public Optional<StoredDocument> findDocument(String name) {
    return Optional.ofNullable(byName.get(name));
  }
}
