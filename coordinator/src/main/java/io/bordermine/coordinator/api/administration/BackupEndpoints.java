package io.bordermine.coordinator.api.administration;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.documents.CatalogEndpoints;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.documents.SiteGroupEndpoints;
import io.bordermine.coordinator.api.endpoints.SavedResultEndpoints;
import io.bordermine.coordinator.api.endpoints.SavedResults;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import tools.jackson.core.JacksonException;

/** Serves {@code /v1/backup}: the catalog, site groups and saved results, one at a time. */
public record BackupEndpoints(
    DocumentStore store, SavedResultEndpoints savedResults, Path spoolDirectory) {
  private static final int SPOOL_CHUNK_BYTES = 1 << 20;

  public void handleList(Context context) {
    Requests.rejectQueryParameters(context);
    Optional<String> loss = LossNotice.findWarning(store);
    if (loss.isPresent()) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED, "a backup could be incomplete, because " + loss.get());
    }
    context.json(
        Map.of(
            "documents",
            store.listDocuments("").stream().map(DocumentStore.Document::name).toList()));
  }

  public void handleGet(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readUrl(context);
    String name =
        parameters.findText("name").orElseThrow(() -> Validation.createError("name is required"));
    parameters.rejectUnknownNames();
    DocumentStore.Document document =
        store.findDocument(name).orElseThrow(() -> Documents.createNotFoundError("document", name));
    ClientConnection connection = ClientConnection.of(context);
    try (InputStream attachment =
        document.attachmentKey().isEmpty()
            ? InputStream.nullInputStream()
            : connection.awaitResult(store.openAttachment(document))) {
      DocumentArchive.writeArchive(
          document,
          attachment,
          connection.monitorOutput(Requests.openDownload(context, "application/zip")));
    }
  }

  /** Stores an equal document again, which repairs a lost attachment. */
  public void handlePut(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readUrl(context);
    boolean replace = parameters.getBoolean("replace");
    parameters.rejectUnknownNames();
    try (var archive = new ZipInputStream(new BufferedInputStream(context.bodyInputStream()))) {
      DocumentStore.Document document = DocumentArchive.readDocument(archive);
      checkContent(document);
      Optional<DocumentStore.Document> existing = store.findDocument(document.name());
      boolean equal =
          existing.filter(current -> current.content().equals(document.content())).isPresent();
      boolean restored = replace || equal || existing.isEmpty();
      if (restored && !(equal && document.attachmentKey().isEmpty())) {
        try (FileChannel attachment = spoolAttachment(archive)) {
          restored = restoreDocument(document, Channels.newInputStream(attachment), replace);
        }
      } else if (equal) {
        store.confirmChanges().get();
      }
      context.bodyInputStream().transferTo(OutputStream.nullOutputStream());
      context.json(Map.of("name", document.name(), "restored", restored));
    } catch (ZipException | EOFException | JacksonException | UncheckedIOException e) {
      throw createArchiveError(e);
    }
  }

  /** The store writes one attachment at a time, so it must not wait for a slow client. */
  private FileChannel spoolAttachment(InputStream upload) throws IOException {
    // Unix unlinks the file as it is opened.
    Path path = spoolDirectory.resolve(UUID.randomUUID() + ".tmp");
    FileChannel file =
        accessSpool(() -> FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
    try {
      while (true) {
        byte[] chunk = upload.readNBytes(SPOOL_CHUNK_BYTES);
        if (chunk.length == 0) {
          return file.position(0);
        }
        var _ =
            accessSpool(() -> {
              if (new FileDisk(spoolDirectory).isAlmostFull()) {
                throw new IOException("the disk is almost full");
              }
              Channels.newOutputStream(file).write(chunk);
              return file;
            });
      }
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private static FileChannel accessSpool(Tasks.IoTask<FileChannel> access) {
    try {
      return access.run();
    } catch (IOException e) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "the coordinator cannot store the upload: " + e.getMessage());
    }
  }

  /** Returns false if the store has kept a document that was saved during the upload. */
  private boolean restoreDocument(
      DocumentStore.Document document, InputStream attachment, boolean replace)
      throws InterruptedException, ExecutionException {
    Optional<String> resultName =
        Optional.of(document.name())
            .filter(name -> name.startsWith(SavedResults.DOCUMENT_PREFIX))
            .map(name -> name.substring(SavedResults.DOCUMENT_PREFIX.length()));
    // A save that has found the name unused would overwrite the restored result.
    resultName.ifPresent(savedResults::reserveName);
    try {
      return store
          .restoreDocument(document, attachment, replace)
          .get()
          .content()
          .equals(document.content());
    } finally {
      resultName.ifPresent(savedResults::releaseName);
    }
  }

  private static BordermineException createArchiveError(Throwable cause) {
    return Validation.createError(
        "the request body is not an intact file of a backup: " + cause.getMessage());
  }

  /** A document that this release cannot read would fail every listing. */
  private static void checkContent(DocumentStore.Document document) {
    if (document.name().equals(DocumentStore.CATALOG_NAME)) {
      CatalogEndpoints.decodeCatalog(document);
    } else if (document.name().startsWith(SiteGroupEndpoints.PREFIX)) {
      SiteGroupEndpoints.decodeGroup(document);
    } else {
      Validation.checkArgument(
          document.name().startsWith(SavedResults.DOCUMENT_PREFIX),
          "document '%.200s' is no catalog, site group or saved result".formatted(document.name()));
      SavedResults.decodeDocument(document);
    }
  }
}
