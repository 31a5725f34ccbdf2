package io.bordermine.coordinator.state.documents;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.DocumentStore.Document;
import io.bordermine.coordinator.state.model.LossNotice;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Documents without durability, for an API that runs without a coordinator group. */
public class InMemoryDocumentStore implements DocumentStore {
  private final SortedMap<String, Document> documentsByName = new TreeMap<>();
  private final Map<String, ByteString> attachmentsByKey = new HashMap<>();
  private long lastVersion;
  private long lossNoticeChangeCount;

  @Override
  public CompletableFuture<Void> confirmChanges() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized long getLossNoticeChangeCount() {
    return lossNoticeChangeCount;
  }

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
    return copyDocument(new Document("", 0, 0, ByteString.EMPTY, ""), name, content);
  }

  @Override
  public synchronized CompletableFuture<Document> saveDocument(
      String name, byte[] content, InputStream attachment) {
    long id = lastVersion + 1;
    return restoreDocument(
        new Document(name, 0, id, ByteString.copyFrom(content), new UUID(0, id).toString()),
        attachment,
        true);
  }

  @Override
  public synchronized CompletableFuture<Document> copyDocument(
      Document source, String name, byte[] content) {
    long id = source.name().equals(name) ? source.id() : lastVersion + 1;
    var document =
        new Document(name, ++lastVersion, id, ByteString.copyFrom(content), source.attachmentKey());
    documentsByName.put(name, document);
    lossNoticeChangeCount += name.equals(LossNotice.DOCUMENT_NAME) ? 1 : 0;
    return CompletableFuture.completedFuture(document);
  }

  @Override
  public synchronized CompletableFuture<Document> restoreDocument(
      Document document, InputStream attachment, boolean replace) {
    Document existing = documentsByName.get(document.name());
    if (!replace && existing != null && !existing.content().equals(document.content())) {
      return CompletableFuture.completedFuture(existing);
    }
    try {
      attachmentsByKey.put(document.attachmentKey(), ByteString.readFrom(attachment));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return copyDocument(document, document.name(), document.content().toByteArray());
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized CompletableFuture<Void> deleteDocument(String name) {
    documentsByName.remove(name);
    lossNoticeChangeCount += name.equals(LossNotice.DOCUMENT_NAME) ? 1 : 0;
    attachmentsByKey
        .keySet()
        .retainAll(documentsByName.values().stream().map(Document::attachmentKey).toList());
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized CompletableFuture<InputStream> openAttachment(Document document) {
    return CompletableFuture.completedFuture(
        attachmentsByKey.getOrDefault(document.attachmentKey(), ByteString.EMPTY).newInput());
  }
}
