package io.bordermine.benchmarks.baseline;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.Threshold;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.oracle.Itemset;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TrafficBaselinesTest {
  @Test
  void baselinesMatchTheOracleAndReportTraffic() {
    StringWriter output = new StringWriter();
    int status =
        new CommandLine(new TrafficBaselines())
            .setOut(new PrintWriter(output))
            .execute("--sites=4", "--baskets=100000", "--min-support=0.3%", "--rounds=2");
    assertEquals(0, status);
    assertLinesMatch(
        List.of(
            ">> 2 >>",
            "count-distribution round=2 .* update_bytes_per_site=[1-9].*",
            "fdm .* added_polls=[1-9].*"),
        output.toString().lines().toList());
  }

  @Test
  void checkRejectsWrongCount() {
    List<SiteWindow> sites = List.of(new SiteWindow(new Chain(1, 1, 10_000), 0, 0));
    Threshold.MinSupport threshold = Threshold.parseSupport("2%");
    Map<Itemset, Long> result = new FdmPolling(sites, threshold).mineWindows().frequent();
    result.merge(result.keySet().iterator().next(), 1L, Long::sum);
    assertThrows(
        IllegalStateException.class, () -> TrafficBaselines.checkResult(sites, threshold, result));
  }
}
