package io.bordermine.coordinator;

import com.google.protobuf.ByteString;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Named documents that are as durable as the membership. Methods are thread-safe and do not block.
 * Reads return this coordinator's state. Changes fail with {@code UNAVAILABLE} on a follower, and
 * with {@code LIMIT_EXCEEDED} above a limit; one that fails otherwise may still take effect.
 */
public interface DocumentStore {
  String CATALOG_NAME = "catalog";
  int MAX_DOCUMENT_BYTES = 4 << 20;

  /** Limits the names and contents of all documents, which every snapshot repeats. */
  int MAX_TOTAL_BYTES = 16 << 20;

  Optional<Document> findDocument(String name);

  /** Returns the documents whose names start with {@code prefix}, ordered by name. */
  List<Document> listDocuments(String prefix);

  /** Creates or replaces a document. */
  CompletableFuture<Document> saveDocument(String name, byte[] content);

  /**
   * Atomically creates or replaces a document with an attachment of any size, which is streamed to
   * the disks. With three coordinators, the future completes only when two have it. The caller
   * closes {@code attachment} after that.
   */
  CompletableFuture<Document> saveDocument(String name, byte[] content, InputStream attachment);

  /** Deletes a document, if it exists, and its attachment. */
  CompletableFuture<Void> deleteDocument(String name);

  /**
   * Opens the attachment of {@code document}, after fetching it from a peer if necessary. Fails
   * with {@code UNAVAILABLE} if no reachable coordinator has it. Reads block, and throw on
   * corruption.
   */
  CompletableFuture<InputStream> openAttachment(Document document);

  /**
   * One version of a document.
   *
   * @param version exceeds that of every earlier document, deleted or not
   * @param attachmentKey empty if the document has no attachment
   */
  record Document(String name, long version, ByteString content, String attachmentKey) {}
}
