package io.bordermine.coordinator.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreLayoutTest {
  private static final Map<Integer, String> FILES_BY_COORDINATOR_COUNT =
      Map.of(1, "state/cluster-state", 3, "raft/group/current/log_inprogress_0");

  @TempDir private Path directory;

  private Path createStore(int coordinatorCount) throws IOException {
    Path file = directory.resolve(FILES_BY_COORDINATOR_COUNT.get(coordinatorCount));
    Files.createDirectories(file.resolveSibling(""));
    return Files.writeString(file, "store of " + coordinatorCount);
  }

  private void assertRefused(int coordinatorCount) {
    String message =
        assertThrows(
                BordermineException.class,
                () -> StoreLayout.checkCoordinatorCount(directory, coordinatorCount))
            .toString();
    assertTrue(message.contains("cluster.json lists " + coordinatorCount), message);
  }

  @ParameterizedTest
  @CsvSource({"1,3", "3,1"})
  void storeOfAnotherCountIsRefusedAndKept(int storedCount, int otherCount) throws IOException {
    StoreLayout.checkCoordinatorCount(directory, otherCount);
    Path file = createStore(storedCount);
    assertRefused(otherCount);
    StoreLayout.checkCoordinatorCount(directory, storedCount);
    assertEquals("store of " + storedCount, Files.readString(file));
  }

  @ParameterizedTest
  @CsvSource({"1,3", "3,1"})
  void directoryWithBothStoresOpensAndKeepsItsCount(int count, int otherCount) throws IOException {
    createStore(count);
    createStore(otherCount);
    StoreLayout.checkCoordinatorCount(directory, count);
    assertRefused(otherCount);
    try (var paths = Files.walk(directory)) {
      assertEquals(2, paths.filter(Files::isRegularFile).count());
    }
  }
}
