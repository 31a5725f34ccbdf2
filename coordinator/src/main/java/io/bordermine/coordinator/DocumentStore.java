package io.bordermine.coordinator;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Named documents that are as durable as the membership. Methods are thread-safe and do not block.
 * Reads return this coordinator's state, which is current after {@link #confirmLeadership}. Changes
 * fail with {@code UNAVAILABLE} on a follower, on a failing disk or while no site takes writes, and
 * with {@code LIMIT_EXCEEDED} above a limit; one that fails otherwise may still take effect.
 */
public interface DocumentStore {
  String CATALOG_NAME = "catalog";
  String SITE_GROUP_PREFIX = "site-groups/";
  int MAX_DOCUMENT_BYTES = 4 << 20;

  /** Limits the names and contents of all documents, which every snapshot repeats. */
  int MAX_TOTAL_BYTES = 16 << 20;

  /**
   * Completes when this coordinator has led at some time after the call, so that later reads
   * include every change that was confirmed before it. Concurrent calls share a log entry.
   */
  CompletableFuture<Void> confirmLeadership();

  /**
   * Completes once a site has stored every logged change. A request that finds its change already
   * made must wait for this, because its first attempt may be unconfirmed.
   */
  CompletableFuture<Void> confirmChanges();

  Optional<Document> findDocument(String name);

  /** Returns the documents whose names start with {@code prefix}, ordered by name. */
  List<Document> listDocuments(String prefix);

  /** Returns how often this process has begun to save or delete the notice of lost changes. */
  long getLossNoticeChangeCount();

  /** Creates or replaces a document. */
  CompletableFuture<Document> saveDocument(String name, byte[] content);

  /**
   * Atomically creates or replaces a document with an attachment of any size, which is streamed to
   * the disks. With three coordinators, the future completes only when two have it. The caller
   * closes {@code attachment} after that.
   */
  CompletableFuture<Document> saveDocument(String name, byte[] content, InputStream attachment);

  /**
   * Creates or replaces a document that shares the attachment of {@code source}, and keeps its id
   * if it has the same name. Fails with {@code UNAVAILABLE} if that attachment has been deleted.
   */
  CompletableFuture<Document> copyDocument(Document source, String name, byte[] content);

  /**
   * Saves a document from a backup, with its id unless another document has that id.
   *
   * @param attachment is not read if the document has none, and must not wait for a client
   * @param replace whether it replaces a document with other content; if not, that one is returned
   */
  CompletableFuture<Document> restoreDocument(
      Document document, InputStream attachment, boolean replace);

  /** Deletes a document, if it exists, and its attachment. */
  CompletableFuture<Void> deleteDocument(String name);

  /**
   * Opens the attachment of {@code document}, after fetching it from a peer if necessary. Fails
   * with {@code UNAVAILABLE} if no reachable coordinator has it. Reads block. They continue from a
   * peer's copy after a corrupt chunk, and fail in the same way if there is none.
   */
  CompletableFuture<InputStream> openAttachment(Document document);

  /**
   * One version of a document.
   *
   * @param version exceeds that of every earlier document, deleted or not
   * @param id identifies the content even after the loss of a disk, unlike {@code version}
   * @param attachmentKey empty if the document has no attachment
   */
  record Document(String name, long version, long id, ByteString content, String attachmentKey) {}
}
