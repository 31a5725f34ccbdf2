package io.bordermine.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.process.JvmOptions;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LocalHeapsTest {
  @ParameterizedTest
  @CsvSource({"8, 1, 0, 2", "8, 3, 2, 4", "128, 3, 0, 2", "128, 3, 4, 64", "128, 1, 0, 200"})
  void heapsFitTheMachineTogether(
      long gibibytes, int coordinatorCount, int aggregatorCount, int siteProcessCount) {
    List<ProcessConfiguration> processes = new ArrayList<>();
    Map.of(
            Role.COORDINATOR,
            coordinatorCount,
            Role.AGGREGATOR,
            aggregatorCount,
            Role.SITE,
            siteProcessCount)
        .forEach((role, count) -> {
          for (int index = 0; index < count; index++) {
            String id = role + "-" + index;
            processes.add(
                new ProcessConfiguration(
                    id, role, URI.create("http://127.0.0.1:1"), 2, null, id, id));
          }
        });
    Map<String, Double> percents = JvmOptions.computeLocalHeapPercents(processes, gibibytes << 30);
    double total = percents.values().stream().mapToDouble(Double::doubleValue).sum();
    assertTrue(total > 60 && total < 80.001, percents::toString);
    assertTrue(percents.getOrDefault("coordinator-0", 0.0) >= 16, percents::toString);
  }
}
