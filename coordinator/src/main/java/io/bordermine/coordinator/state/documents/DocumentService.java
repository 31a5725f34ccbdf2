package io.bordermine.coordinator.state.documents;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.DocumentStore.Document;
import io.bordermine.coordinator.state.io.SerialQueue;
import io.bordermine.coordinator.state.leadership.LeaderTerm;
import io.bordermine.coordinator.state.log.StateLog;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.DocumentSet;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.coordinator.state.wire.DocumentChange;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.coordinator.state.wire.StoredDocument;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.NodeRuntime;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Turns changes of documents into log entries, and deletes attachments that lost their document.
 */
public final class DocumentService implements DocumentStore {
  /** Publications pass between the entries of a document, after 0.1 s at 10 Mbit/s. */
  private static final int MAX_ENTRY_BYTES = 128 << 10;

  /** Above the versions that serve as the ids of the documents of earlier releases. */
  private static final long MIN_RANDOM_ID = 1L << 40;

  private final NodeRuntime runtime;
  private final StateLog log;
  private final Supplier<LeaderTerm> requireTerm;
  private final AttachmentStore attachments;

  /** The state has room for the staged content of one document. */
  private final SerialQueue changes;

  /** The attachments whose documents may still be logged. */
  private final Set<String> unfinishedKeys = ConcurrentHashMap.newKeySet();

  private final AtomicLong lossNoticeChangeCount = new AtomicLong();

  /** {@code requireTerm} returns the current leadership, and throws on a follower. */
  public DocumentService(
      NodeRuntime runtime,
      StateLog log,
      Supplier<LeaderTerm> requireTerm,
      AttachmentStore attachments) {
    this.runtime = runtime;
    this.log = log;
    this.requireTerm = requireTerm;
    this.attachments = attachments;
    changes = new SerialQueue(runtime.loop());
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return CompletableFuture.supplyAsync(requireTerm, runtime.loop())
        .thenCompose(term -> {
          CompletableFuture<Void> result = new CompletableFuture<>();
          runtime.loop().execute(() -> term.confirmLeadership(result));
          return result;
        });
  }

  @Override
  public CompletableFuture<Void> confirmChanges() {
    return CompletableFuture.supplyAsync(requireTerm, runtime.loop())
        .thenComposeAsync(term -> term.getConfirmations().confirmLastChange(""), runtime.loop());
  }

  /** Returns why this coordinator lacks something that was confirmed as saved. */
  public Optional<String> findProblem() {
    List<String> names =
        getDocuments().byName().values().stream()
            .filter(document ->
                !document.getAttachmentKey().isEmpty()
                    && attachments.isAwaitingCopy(document.getAttachmentKey()))
            .map(StoredDocument::getName)
            .toList();
    return names.stream()
        .findFirst()
        .map(name ->
            "this coordinator is copying the files of %d documents from its peers, such as %s"
                .formatted(names.size(), name));
  }

  @Override
  public Optional<Document> findDocument(String name) {
    return getDocuments().findDocument(name).map(DocumentService::toDocument);
  }

  @Override
  public List<Document> listDocuments(String prefix) {
    return getDocuments().byName().tailMap(prefix).values().stream()
        .takeWhile(document -> document.getName().startsWith(prefix))
        .map(DocumentService::toDocument)
        .toList();
  }

  @Override
  public long getLossNoticeChangeCount() {
    return lossNoticeChangeCount.get();
  }

  private void countLossNoticeChange(String name) {
    if (name.equals(LossNotice.DOCUMENT_NAME)) {
      lossNoticeChangeCount.incrementAndGet();
    }
  }

  @Override
  public CompletableFuture<Document> saveDocument(String name, byte[] content) {
    countLossNoticeChange(name);
    var document = createDocument(name, ByteString.copyFrom(content));
    return runChange(name, term -> logDocument(term, document));
  }

  @Override
  public CompletableFuture<Document> saveDocument(
      String name, byte[] content, InputStream attachment) {
    var document = createDocument(name, ByteString.copyFrom(content));
    return runChange(
        name,
        term -> {
          String key =
              new UUID(runtime.random().nextLong(), runtime.random().nextLong()).toString();
          return logWithAttachment(
              term, document.setAttachmentKey(key), attachment, () -> logDocument(term, document));
        });
  }

  @Override
  public CompletableFuture<Document> copyDocument(Document source, String name, byte[] content) {
    var document =
        createDocument(name, ByteString.copyFrom(content))
            .setAttachmentKey(source.attachmentKey())
            .setId(source.name().equals(name) ? source.id() : 0);
    return runChange(
        name,
        term ->
            changes.submitOperation(() -> {
              if (!selectUnusedKeys(Stream.of(source.attachmentKey())).isEmpty()) {
                throw new BordermineException(
                    ErrorCode.UNAVAILABLE,
                    "document " + source.name() + " was deleted concurrently");
              }
              return logEntries(term, document);
            }));
  }

  @Override
  public CompletableFuture<Document> restoreDocument(
      Document source, InputStream attachment, boolean replace) {
    var document =
        createDocument(source.name(), source.content())
            .setAttachmentKey(source.attachmentKey())
            .setId(source.id());
    return runChange(
        source.name(),
        term -> {
          Supplier<CompletableFuture<Document>> logUnlessKept =
              () ->
                  changes.submitOperation(() ->
                      findDocument(source.name())
                          .filter(
                              existing -> !replace && !existing.content().equals(source.content()))
                          .map(CompletableFuture::completedFuture)
                          // The time exceeds the versions that a lost disk has used.
                          .orElseGet(() ->
                              logEntries(
                                  term, document.setVersion(runtime.loop().currentTimeMillis()))));
          return source.attachmentKey().isEmpty()
              ? logUnlessKept.get()
              : logWithAttachment(term, document, attachment, logUnlessKept);
        });
  }

  private static StoredDocument.Builder createDocument(String name, ByteString content) {
    return StoredDocument.newBuilder().setName(name).setContent(content);
  }

  private CompletableFuture<Document> logWithAttachment(
      LeaderTerm term,
      StoredDocument.Builder document,
      InputStream attachment,
      Supplier<CompletableFuture<Document>> logDocument) {
    String key = document.getAttachmentKey();
    checkLimits(document.build());
    if (!unfinishedKeys.add(key)) {
      throw new BordermineException(
          ErrorCode.OVERLOADED, "another request is storing the file of " + document.getName());
    }
    return attachments
        .saveAttachment(term, key, attachment)
        .thenCompose(_ -> logDocument.get())
        .whenComplete((_, _) -> unfinishedKeys.remove(key));
  }

  @Override
  public CompletableFuture<Void> deleteDocument(String name) {
    return deleteDocument(name, () -> {});
  }

  /** {@code precondition} may throw. It runs on the event loop, while no other document changes. */
  public CompletableFuture<Void> deleteDocument(String name, Runnable precondition) {
    countLossNoticeChange(name);
    return runChange(
        name,
        term ->
            changes.submitOperation(() -> {
              precondition.run();
              return logChange(term, DocumentChange.newBuilder().addDeletedNames(name));
            }));
  }

  @Override
  public CompletableFuture<InputStream> openAttachment(Document document) {
    return attachments.openAttachment(document.attachmentKey(), document.name());
  }

  private <T> CompletableFuture<T> runAsLeader(Function<LeaderTerm, CompletableFuture<T>> change) {
    return CompletableFuture.supplyAsync(requireTerm, runtime.loop())
        .thenComposeAsync(
            term -> change.apply(term).whenComplete((_, _) -> deleteUnusedAttachments(term)),
            runtime.loop());
  }

  /** The notice needs no site: its loss is detected again, or only prolongs a refusal. */
  private <T> CompletableFuture<T> runChange(
      String name, Function<LeaderTerm, CompletableFuture<T>> change) {
    return runAsLeader(
        name.equals(LossNotice.DOCUMENT_NAME)
            ? change
            : term -> term.getConfirmations().runChange("", () -> change.apply(term)));
  }

  private CompletableFuture<Document> logDocument(LeaderTerm term, StoredDocument.Builder builder) {
    return changes.submitOperation(() -> logEntries(term, builder));
  }

  private CompletableFuture<Document> logEntries(LeaderTerm term, StoredDocument.Builder builder) {
    if (builder.getId() == 0
        || getDocuments().byName().values().stream()
            .anyMatch(other ->
                getId(other) == builder.getId() && !other.getName().equals(builder.getName()))) {
      builder.setId(runtime.random().nextLong(MIN_RANDOM_ID, Long.MAX_VALUE));
    }
    checkLimits(builder.build());
    ByteString content = builder.getContent();
    CompletableFuture<Void> staging = CompletableFuture.completedFuture(null);
    int lastOffset = (content.size() - 1) / MAX_ENTRY_BYTES * MAX_ENTRY_BYTES;
    for (int offset = 0; offset < lastOffset; offset += MAX_ENTRY_BYTES) {
      var part =
          DocumentChange.newBuilder()
              .setStagedOffset(offset)
              .setStagedContent(content.substring(offset, offset + MAX_ENTRY_BYTES));
      staging = staging.thenCompose(_ -> logChange(term, part));
    }
    Supplier<StateChange.Builder> createLastChange =
        () -> {
          builder.setVersion(Math.max(builder.getVersion(), getDocuments().lastVersion() + 1));
          return StateChange.newBuilder()
              .setDocuments(
                  DocumentChange.newBuilder()
                      .setStagedOffset(lastOffset)
                      .addSaved(builder.clone().setContent(content.substring(lastOffset)))
                      .setLastVersion(builder.getVersion()));
        };
    return staging
        .thenCompose(_ -> submitCommand(term, createLastChange))
        .thenApply(_ -> toDocument(builder.build()));
  }

  private void checkLimits(StoredDocument document) {
    checkLimit(
        "document " + document.getName() + " has",
        document.getContent().size(),
        MAX_DOCUMENT_BYTES);
    long otherBytes =
        getDocuments().byName().values().stream()
            .filter(other -> !other.getName().equals(document.getName()))
            .mapToLong(StoredDocument::getSerializedSize)
            .sum();
    checkLimit(
        "all documents together would have",
        otherBytes + document.getSerializedSize(),
        MAX_TOTAL_BYTES);
  }

  private static void checkLimit(String subject, long byteCount, long limit) {
    if (byteCount > limit) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s %d stored bytes; the limit is %d".formatted(subject, byteCount, limit));
    }
  }

  /**
   * Runs after each change and election, which also repeats a failed run. Its empty entry shows
   * that no earlier entry is undecided, and that no listed attachment belongs to a later leader.
   */
  public void deleteUnusedAttachments(LeaderTerm term) {
    var _ =
        attachments
            .listKeys()
            .thenApply(keys ->
                selectUnusedKeys(keys.stream().filter(key -> !unfinishedKeys.contains(key))))
            .thenCompose(keys ->
                keys.isEmpty()
                    ? CompletableFuture.completedFuture(keys)
                    : submitCommand(term, StateChange::newBuilder)
                        .thenApply(_ -> log.hasUndecidedChange() ? List.<String>of() : keys))
            // On the loop, so that no restore of one of these keys starts in between.
            .thenAcceptAsync(
                keys ->
                    selectUnusedKeys(keys.stream().filter(key -> !unfinishedKeys.contains(key)))
                        .forEach(key -> {
                          var _ = attachments.deleteAttachment(term, key);
                        }),
                runtime.loop());
  }

  private List<String> selectUnusedKeys(Stream<String> keys) {
    ClusterState state = log.getState();
    Set<String> usedKeys =
        state.getDocuments().byName().values().stream()
            .map(StoredDocument::getAttachmentKey)
            .collect(Collectors.toSet());
    // The state is empty while a failed Raft server restarts.
    return keys.filter(key -> state.isInitialized() && !usedKeys.contains(key)).toList();
  }

  private CompletableFuture<Void> logChange(LeaderTerm term, DocumentChange.Builder change) {
    return submitCommand(term, () -> StateChange.newBuilder().setDocuments(change));
  }

  private CompletableFuture<Void> submitCommand(
      LeaderTerm term, Supplier<StateChange.Builder> createChange) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runtime.loop().execute(() -> term.submitCommand(_ -> createChange.get(), result));
    return result;
  }

  private DocumentSet getDocuments() {
    return log.getDocuments();
  }

  private static Document toDocument(StoredDocument stored) {
    return new Document(
        stored.getName(),
        stored.getVersion(),
        getId(stored),
        stored.getContent(),
        stored.getAttachmentKey());
  }

  private static long getId(StoredDocument stored) {
    return stored.getId() == 0 ? stored.getVersion() : stored.getId();
  }
}
