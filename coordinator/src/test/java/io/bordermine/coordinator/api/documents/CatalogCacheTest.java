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
  @Test
  void catalogIsNotCachedUnderAReusedVersion() throws Exception {
    var document = new AtomicReference<DocumentStore.Document>();
    var catalogs =
        new CatalogEndpoints(
            new InMemoryDocumentStore() {
              @Override
              public synchronized Optional<Document> findDocument(String name) {
                return Optional.ofNullable(document.get());
              }
            });
    record Content(int version, List<Map<String, String>> items) {}
    for (int id = 1; id <= 2; id++) {
      byte[] content =
          Documents.encodeContent(
              new Content(2, List.of(Map.of("code", "a", "name", "name-" + id))));
      document.set(new DocumentStore.Document("catalog", 7, id, ByteString.copyFrom(content), ""));
      assertEquals("name-" + id, catalogs.getCatalog().items().getName("a"));
    }
  }
}
