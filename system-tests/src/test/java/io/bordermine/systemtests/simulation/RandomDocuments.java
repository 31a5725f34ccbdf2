package io.bordermine.systemtests.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.DocumentStore.Document;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Saves, deletes and reads results on any coordinator, and checks every reply. Each name is saved
 * once, and is also the content and the attachment.
 */
final class RandomDocuments {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Map<Long, String> namesById = new HashMap<>();

  /** The results that were confirmed as saved, and whose deletion has not been requested. */
  private final NavigableSet<String> savedNames = new TreeSet<>();

  private final Set<String> deletedNames = new HashSet<>();
  private final List<String> violations = new ArrayList<>();
  private int saveCount;

  RandomDocuments(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.simulation.getRandom();
  }

  void sendRequest() {
    DocumentStore leader = cluster.getLeader().getStore().getDocuments();
    if (savedNames.isEmpty() || random.nextInt(4) > 0) {
      saveResult(leader, "result-" + saveCount++);
    } else {
      String name = savedNames.removeFirst();
      var _ = leader.deleteDocument(name).thenRun(() -> deletedNames.add(name));
    }
  }

  private void saveResult(DocumentStore store, String name) {
    byte[] content = name.getBytes(UTF_8);
    var _ =
        store
            .saveDocument(name, content, new ByteArrayInputStream(content))
            .thenAccept(saved -> {
              savedNames.add(name);
              String previous = namesById.put(saved.id(), name);
              if (previous != null) {
                violations.add("id %d names %s and %s".formatted(saved.id(), previous, name));
              }
            });
  }

  /** Reads the listing of every coordinator. One that does not lead must refuse. */
  void sendReads() {
    Set<String> expectedSaved = Set.copyOf(savedNames);
    Set<String> expectedDeleted = Set.copyOf(deletedNames);
    for (SimulatedCluster.Coordinator coordinator : cluster.coordinators) {
      DocumentStore store = coordinator.getStore().getDocuments();
      var _ =
          store
              .confirmLeadership()
              .thenRun(() -> {
                List<String> listed = store.listDocuments("").stream().map(Document::name).toList();
                if (!listed.containsAll(
                        expectedSaved.stream().filter(savedNames::contains).toList())
                    || !Collections.disjoint(listed, expectedDeleted)) {
                  violations.add(
                      "%s lists %s, expected %s".formatted(coordinator, listed, savedNames));
                }
              });
    }
  }

  /** Declares that the only coordinator has lost its disk, which only a backup would survive. */
  void forgetResults() {
    savedNames.clear();
    deletedNames.clear();
  }

  /** Downloads every saved result from a healthy cluster, and returns their number. */
  int checkResults() {
    DocumentStore store = cluster.getLeader().getStore().getDocuments();
    for (String name : savedNames) {
      Document document =
          store.findDocument(name).orElseThrow(() -> new AssertionError(name + " is lost"));
      try (InputStream input =
          cluster.simulation.waitFor(store.openAttachment(document), SimulatedCluster.TIMEOUT)) {
        assertEquals(name, new String(input.readAllBytes(), UTF_8));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    assertEquals(List.of(), violations);
    return savedNames.size();
  }
}
