package io.bordermine.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.EngineMetrics;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.protocol.wire.Reply;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class VectorRetentionTest {
  @Test
  void unusedEntryStaysUntilItsLastQueuedReadEnds() throws IOException {
    var fixture = new SingleStoreFixture(1, 1);
    var context =
        new EngineContext(
            fixture.runtime,
            EngineSettings.create(false, 1000, 0.75),
            EngineMetrics.register(new SimpleMeterRegistry()),
            () -> {});
    var vectors = new VectorStore(context, fixture.store);
    fixture.waitFor(vectors.open());
    SiteVector vector = vectors.saveCounts(Reply.getDefaultInstance());
    List<CompletableFuture<Void>> reads =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    reads.forEach(read -> vectors.retainUntil(vector, read));

    reads.getFirst().complete(null);
    deleteUnusedEntries(fixture, vectors);
    assertTrue(vectors.isReadable(vector));

    reads.getLast().cancel(false);
    deleteUnusedEntries(fixture, vectors);
    assertFalse(vectors.isReadable(vector));
  }

  private static void deleteUnusedEntries(SingleStoreFixture fixture, VectorStore vectors) {
    for (int pass = 0; pass < 3; pass++) {
      fixture.simulation.runFor(Duration.ofSeconds(1));
      vectors.deleteUnusedEntries(Set.of());
    }
  }
}
