package io.bordermine.coordinator.api.documents;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.documents.InMemoryDocumentStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class CatalogCacheTest {
  private final AtomicReference<DocumentStore.Document> document = new AtomicReference<>();
  private final CatalogEndpoints catalogs =
      new CatalogEndpoints(
          new InMemoryDocumentStore() {
            @Override
            public synchronized Optional<Document> findDocument(String name) {
              return Optional.ofNullable(document.get());
            }
          });

  @Test
  void catalogIsNotCachedUnderAReusedVersion() throws Exception {
    for (int id = 1; id <= 2; id++) {
      storeCatalog(id);
      assertEquals("name-" + id, catalogs.getCatalog().items().getName("a"));
    }
  }

  /** A follower may decode the catalog of a history that it then abandons. */
  @Test
  void preparedCatalogServesOnlyItsOwnDocument() throws Exception {
    storeCatalog(1);
    catalogs.prepareCatalog();
    document.set(null);
    assertEquals(0, catalogs.getCatalog().items().getItemCount());
    storeCatalog(2);
    assertEquals("name-2", catalogs.getCatalog().items().getName("a"));
  }

  @Test
  void preparedCatalogIsNotDecodedAgain() throws Exception {
    storeCatalog(1);
    catalogs.prepareCatalog();
    document.set(new DocumentStore.Document("catalog", 7, 1, ByteString.EMPTY, ""));
    assertEquals("name-1", catalogs.getCatalog().items().getName("a"));
  }

  private void storeCatalog(int id) throws Exception {
    record Content(int version, List<Map<String, String>> items) {}
    byte[] content =
        Documents.encodeContent(new Content(2, List.of(Map.of("code", "a", "name", "name-" + id))));
    document.set(new DocumentStore.Document("catalog", 7, id, ByteString.copyFrom(content), ""));
  }
}
