package io.bordermine.coordinator.api.administration;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.core.Validation;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One document in a backup: a ZIP file of a header, the content and the attachment. */
public final class DocumentArchive {
  private static final int FORMAT_VERSION = 1;
  private static final String HEADER_ENTRY = "document.json";
  private static final String CONTENT_ENTRY = "content.json.gz";
  private static final String ATTACHMENT_ENTRY = "attachment";

  private record Header(int version, String name, long id, String attachmentKey) {}

  private DocumentArchive() {}

  public static void writeArchive(
      DocumentStore.Document document, InputStream attachment, OutputStream output)
      throws IOException {
    var archive = new ZipOutputStream(output);
    archive.setLevel(Deflater.BEST_SPEED);
    archive.putNextEntry(new ZipEntry(HEADER_ENTRY));
    archive.write(
        JsonMapper.shared()
            .writeValueAsBytes(
                new Header(
                    FORMAT_VERSION, document.name(), document.id(), document.attachmentKey())));
    archive.putNextEntry(new ZipEntry(CONTENT_ENTRY));
    document.content().writeTo(archive);
    archive.putNextEntry(new ZipEntry(ATTACHMENT_ENTRY));
    attachment.transferTo(archive);
    // Not closed after a failure, which would make a truncated attachment look complete.
    archive.close();
  }

  /** Leaves {@code archive} at the attachment, whose checksum it verifies at the end. */
  static DocumentStore.Document readDocument(ZipInputStream archive) throws IOException {
    JsonNode json = JsonMapper.shared().readTree(readEntry(archive, HEADER_ENTRY));
    if (json.path("version").asInt() != FORMAT_VERSION) {
      throw new ZipException("unsupported backup format version " + json.path("version"));
    }
    Header header = JsonMapper.shared().treeToValue(json, Header.class);
    var content = ByteString.copyFrom(readEntry(archive, CONTENT_ENTRY));
    openEntry(archive, ATTACHMENT_ENTRY);
    return new DocumentStore.Document(
        header.name(), 0, header.id(), content, header.attachmentKey());
  }

  /** Verifies the checksums of {@code file}, and returns the name of its document. */
  public static String verifyArchive(Path file) throws IOException {
    try (var archive = new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      String name = readDocument(archive).name();
      archive.transferTo(OutputStream.nullOutputStream());
      return name;
    } catch (ZipException | EOFException | JacksonException e) {
      throw Validation.createError(file + " is corrupt: " + e.getMessage());
    }
  }

  private static byte[] readEntry(ZipInputStream archive, String name) throws IOException {
    openEntry(archive, name);
    byte[] content = archive.readNBytes(DocumentStore.MAX_DOCUMENT_BYTES + 1);
    if (content.length > DocumentStore.MAX_DOCUMENT_BYTES) {
      throw new ZipException(
          "entry %s exceeds %d bytes".formatted(name, DocumentStore.MAX_DOCUMENT_BYTES));
    }
    return content;
  }

  private static void openEntry(ZipInputStream archive, String name) throws IOException {
    ZipEntry entry = archive.getNextEntry();
    if (entry == null || !entry.getName().equals(name)) {
      throw new ZipException("expected the entry %s, but found %s".formatted(name, entry));
    }
  }
}
