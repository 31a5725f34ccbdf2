package io.bordermine.coordinator.api;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import tools.jackson.core.JacksonException;

/** Serves {@code /v1/backup}: the catalog, site groups and saved results, one at a time. */
record BackupEndpoints(DocumentStore store) {
  void handleList(Context context) {
    Requests.rejectQueryParameters(context);
    context.json(
        Map.of(
            "documents",
            store.listDocuments("").stream().map(DocumentStore.Document::name).toList()));
  }

  void handleGet(Context context) throws IOException, InterruptedException, ExecutionException {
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
  void handlePut(Context context) throws IOException, InterruptedException, ExecutionException {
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
        store.restoreDocument(document, archive).get();
      }
      context.bodyInputStream().transferTo(OutputStream.nullOutputStream());
      context.json(Map.of("name", document.name(), "restored", restored));
    } catch (ZipException | EOFException | JacksonException | UncheckedIOException e) {
      throw createArchiveError(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ZipException || e.getCause() instanceof EOFException) {
        throw createArchiveError(e.getCause());
      }
      throw e;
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
