package io.bordermine.systemtests.loading.drivers;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.systemtests.Commands;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Adoption;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.Counts;
import io.bordermine.systemtests.loading.model.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Runs {@code ingest}, {@code expire} and {@code adopt} on CSV and Parquet files. */
public record CommandLineDriver(Launcher launcher, PythonWorkers python) implements Driver {
  private static final int REFUSAL_STATUS = 2;
  private static final Pattern SITE_LINE = Pattern.compile("(?m)^(site-\\d+): (.*)$");

  @Override
  public String getName() {
    return "command line";
  }

  @Override
  public boolean isSupported(Command command) {
    return !(command instanceof TillWrite);
  }

  @Override
  public Outcome runCommand(Command command, Layout layout, Path clusterFile) throws Exception {
    List<String> arguments =
        switch (command) {
          case Load load -> createIngestArguments(load, layout, clusterFile);
          case Expiry expiry -> createExpireArguments(expiry);
          case Adoption adoption -> formatCommand("adopt", CommandOptions.getOptions(adoption));
          case TillWrite _, Command.SiteChange _ ->
              throw new IllegalArgumentException("unsupported: " + command);
        };
    arguments.add("--cluster=" + clusterFile);
    Commands.Result result = launcher.runCommand(arguments);
    if (result.exitStatus() == REFUSAL_STATUS) {
      int errorIndex = result.stderr().indexOf("error: ");
      return Outcome.ofRefusal(result.stderr().substring(Math.max(0, errorIndex)));
    }
    assertEquals(0, result.exitStatus(), () -> arguments + result.stdout() + result.stderr());
    Map<String, Counts> counts = new TreeMap<>();
    SITE_LINE
        .matcher(result.stdout())
        .results()
        .forEach(line -> counts.put(line.group(1), parseCounts(line.group(2), command)));
    return Outcome.ofCounts(counts);
  }

  private List<String> createIngestArguments(Load load, Layout layout, Path clusterFile)
      throws IOException, InterruptedException {
    var table = new InputTable(load, layout);
    List<String> arguments = formatCommand("ingest", table.getOptions());
    Path file =
        clusterFile.resolveSibling(
            Long.toHexString(layout.seed()) + (layout.isParquet() ? ".parquet" : ".csv"));
    if (layout.isParquet()) {
      python.sendRequest(
          Map.of(
              "columns",
              table.listColumns(),
              "path",
              file.toString(),
              "int96",
              layout.reversesColumns()));
    } else {
      Files.writeString(file, table.formatCsv());
    }
    arguments.add(file.toString());
    if (!load.idFields().isEmpty()) {
      // Parquet states the type of a time.
      arguments.add(
          table.getIdColumns().entrySet().stream()
              .map(entry ->
                  layout.mapsColumns()
                          || (entry.getKey().endsWith(InputTable.TIME_SUFFIX)
                              && !layout.isParquet())
                      ? entry.getKey() + "=" + entry.getValue()
                      : entry.getValue())
              .collect(Collectors.joining(",", "--basket-column=", "")));
    } else if (!layout.isParquet()) {
      arguments.add("--item-separator=+");
    }
    return arguments;
  }

  private static List<String> createExpireArguments(Expiry expiry) {
    List<String> arguments = formatCommand("expire", CommandOptions.getOptions(expiry));
    arguments.replaceAll(argument -> argument.replace("--batch-id=", ""));
    return arguments;
  }

  private static List<String> formatCommand(String name, Map<String, Object> options) {
    List<String> arguments = new ArrayList<>(List.of(name));
    options.forEach((option, value) ->
        arguments.add(
            "--" + option.replace('_', '-') + (value instanceof Boolean ? "" : "=" + value)));
    return arguments;
  }

  private static Counts parseCounts(String line, Command command) {
    long correctedCount = findCount(line, "skipped as corrected or voided");
    // Only the command line tells the overwritten baskets of a repeated source from the others.
    boolean isAppend = command instanceof Load load && load.operation() == Operation.APPEND;
    return new Counts(
        findCount(line, "baskets inserted") + findCount(line, "replaced"),
        findCount(line, "already present") + (isAppend ? correctedCount : 0),
        findCount(line, "replaced"),
        findCount(line, "removed") + findCount(line, "baskets in \\d+ batches expired"),
        isAppend ? 0 : correctedCount,
        findCount(line, "voids without a receipt"));
  }

  private static long findCount(String line, String label) {
    var matcher = Pattern.compile("(\\d+) " + label).matcher(line);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
