package io.bordermine.coordinator.state;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Documents without durability, for an API that runs without a coordinator group. */
public final class InMemoryDocumentStore implements DocumentStore {
  private final SortedMap<String, Document> documentsByName = new TreeMap<>();
  private final Map<String, ByteString> attachmentsByName = new HashMap<>();
  private long lastVersion;

  @Override
  public synchronized Optional<Document> findDocument(String name) {
    return Optional.ofNullable(documentsByName.get(name));
  }

  @Override
  public synchronized List<Document> listDocuments(String prefix) {
    return documentsByName.values().stream()
        .filter(document -> document.name().startsWith(prefix))
        .toList();
  }

  @Override
  public CompletableFuture<Document> saveDocument(String name, byte[] content) {
    return saveDocument(name, content, InputStream.nullInputStream());
  }

  @Override
  public synchronized CompletableFuture<Document> saveDocument(
      String name, byte[] content, InputStream attachment) {
    try {
      attachmentsByName.put(name, ByteString.readFrom(attachment));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    var document = new Document(name, ++lastVersion, ByteString.copyFrom(content), name);
    documentsByName.put(name, document);
    return CompletableFuture.completedFuture(document);
  }

  @Override
  public synchronized CompletableFuture<Void> deleteDocument(String name) {
    documentsByName.remove(name);
    attachmentsByName.remove(name);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized CompletableFuture<InputStream> openAttachment(Document document) {
    return CompletableFuture.completedFuture(
        attachmentsByName.getOrDefault(document.name(), ByteString.EMPTY).newInput());
  }
}
