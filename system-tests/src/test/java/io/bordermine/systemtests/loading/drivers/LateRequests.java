package io.bordermine.systemtests.loading.drivers;

import io.bordermine.systemtests.loading.model.Command;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The network of one scenario. It holds back the first write of a command, whose client then fails,
 * and whose user repeats it. The write arrives after one of the next commands, and must then change
 * nothing, so the model need not know of it.
 */
public final class LateRequests {
  private static final int MAX_DELAY_IN_COMMANDS = 6;

  private final List<LateRequest> requests = new ArrayList<>();
  private final List<String> deliveries = new CopyOnWriteArrayList<>();
  private int commandCount;

  private record LateRequest(int deliveryIndex, Command command, Callable<?> sender) {}

  private interface CommandRunner {
    Outcome runCommand(Driver driver, Command command, Layout layout, Path clusterFile)
        throws Exception;
  }

  /** Returns the command of each request that has arrived late. */
  public List<String> getDeliveries() {
    return deliveries;
  }

  /** Returns {@code driver} behind this network. */
  public Driver wrapDriver(Driver driver) {
    return wrapDriver(driver, this::runWithLateWrite);
  }

  /**
   * Returns a driver that delivers the write of {@code abandoned} just after each command. Nobody
   * repeats {@code abandoned}, so only that command can make its fence stale.
   */
  public Driver wrapDriver(Driver driver, Driver abandoningDriver, Command abandoned) {
    return wrapDriver(
        driver,
        (_, command, layout, clusterFile) -> {
          List<Callable<?>> withheld =
              withholdWrite(abandoningDriver, abandoned, layout, clusterFile);
          Outcome outcome = driver.runCommand(command, layout, clusterFile);
          deliverRequests(abandoned, 0, withheld);
          return outcome;
        });
  }

  private static Driver wrapDriver(Driver driver, CommandRunner runner) {
    return new Driver() {
      @Override
      public String getName() {
        return driver.getName();
      }

      @Override
      public boolean isSupported(Command command) {
        return driver.isSupported(command);
      }

      @Override
      public Outcome runCommand(Command command, Layout layout, Path clusterFile) throws Exception {
        // Any other file is that of a client which the scenario kills.
        return clusterFile.endsWith("cluster.json")
            ? runner.runCommand(driver, command, layout, clusterFile)
            : driver.runCommand(command, layout, clusterFile);
      }
    };
  }

  private Outcome runWithLateWrite(Driver driver, Command command, Layout layout, Path clusterFile)
      throws Exception {
    List<Callable<?>> withheld = withholdWrite(driver, command, layout, clusterFile);
    Outcome outcome = driver.runCommand(command, layout, clusterFile);
    int delay = 1 + new Random(layout.seed()).nextInt(MAX_DELAY_IN_COMMANDS);
    // The request of a refused command would be a new write, which the site may accept later.
    deliverRequests(command, delay, outcome.refusal() == null ? withheld : List.of());
    return outcome;
  }

  private static List<Callable<?>> withholdWrite(
      Driver driver, Command command, Layout layout, Path clusterFile) throws Exception {
    List<Callable<?>> withheld = new CopyOnWriteArrayList<>();
    try (var proxy = new CrashProxy(clusterFile, 1, withheld)) {
      driver.runCommand(command, layout, proxy.getClusterFile());
    }
    return withheld;
  }

  private synchronized void deliverRequests(Command command, int delay, List<Callable<?>> withheld)
      throws Exception {
    commandCount++;
    withheld.forEach(
        sender -> requests.add(new LateRequest(commandCount + delay, command, sender)));
    for (LateRequest request : requests) {
      if (request.deliveryIndex == commandCount) {
        deliveries.add(request.sender.call() + " of " + request.command);
      }
    }
  }
}
