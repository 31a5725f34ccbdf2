package io.bordermine.systemtests.loading;

import static java.util.Objects.requireNonNull;

import io.bordermine.systemtests.loading.Scenario.Call;
import io.bordermine.systemtests.loading.drivers.Driver;
import io.bordermine.systemtests.loading.drivers.LateRequests;
import io.bordermine.systemtests.loading.drivers.Layout;
import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.SiteChange;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.DateRange;
import io.bordermine.systemtests.loading.model.Operation;
import io.bordermine.systemtests.loading.model.Selection;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** The steps of one seed. They do not depend on the other seeds or on any outcome. */
final class SeededScenario {
  /** This many consecutive seeds have different sites. */
  static final int SITE_PAIR_COUNT = 4 * ReleaseSites.SITE_COUNT;

  /** The first date of the short window, which excludes only the earliest one. */
  static final LocalDate WINDOW_EDGE = CommandGenerator.DATES.get(1);

  private static final int STEP_COUNT = 24;
  private static final int STEP_COUNT_AFTER_CHANGE = 4;
  private static final List<Operation> OPERATIONS = List.of(Operation.values());
  private static final List<Operation> FIRST_OPERATIONS =
      List.of(Operation.INSERT, Operation.CREATE, Operation.APPEND);

  private final int seed;
  private final Scenario scenario;
  private final List<Driver> drivers;
  private final Random random;
  private final CommandGenerator generator;

  SeededScenario(int seed, Scenario scenario, List<Driver> drivers) {
    this.seed = seed;
    this.scenario = scenario;
    this.drivers = drivers;
    random = new Random(new SplittableRandom(seed).nextLong());
    generator =
        new CommandGenerator(
            random,
            new Random(new SplittableRandom(~seed).nextLong()),
            listSites(seed),
            !ReleaseSites.listBatches(listSites(seed).getFirst()).isEmpty());
  }

  /** The first site of every fourth seed has the log of an earlier release. */
  static List<String> listSites(int seed) {
    int index = seed % SITE_PAIR_COUNT;
    int firstNumber = index % 4 == 0 ? ReleaseSites.getSiteNumber(index / 4) : 100 + index;
    return List.of("site-%03d".formatted(firstNumber), "site-%03d".formatted(200 + index));
  }

  String formatHistory() {
    return scenario.formatHistory();
  }

  void runSteps() throws Exception {
    runOperationOnEachKind();
    for (int step = 0; step < STEP_COUNT; step++) {
      int percentile = random.nextInt(100);
      if (percentile < 8) {
        String site = generator.selectSite();
        LocalDate date = generator.selectDate();
        Command first = generator.generateSingleLoad(generator.selectOne(OPERATIONS), site, date);
        Command second =
            percentile < 3
                ? first
                : generator.generateSingleLoad(generator.selectOne(OPERATIONS), site, date);
        scenario.runConcurrently(createCall(first), createCall(second));
      } else if (percentile < 18) {
        scenario.runWithCrash(
            createCall(generator.generateCommand()), generator.selectOne(List.of(1, 1, 2, 3)));
      } else {
        Call call = createCall(generator.generateCommand());
        scenario.runCall(call);
        if (call.command() instanceof Command.Load load && load.replacesHours()) {
          // Such a pair differs in nothing else, and is too rare among the drawn commands.
          scenario.runCall(new Call(generator.changeFirstHour(load), call.driver(), call.layout()));
        }
      }
    }
    scenario.assertAllDates();
    scenario.assertAllHours();
    runRareCommands();
  }

  /** Abandons a command, and lets it arrive after a repeat that has stored nothing. */
  void runRepeatConflict(LateRequests network) throws Exception {
    String site = listSites(seed).getLast();
    List<List<Command>> sequences = new RareCommands(site, random).listRepeatConflicts();
    List<Command> commands = sequences.get(seed / drivers.size() % sequences.size());
    scenario.runCall(createCall(new Expiry(List.of(site), null, null, null, false)));
    Call repeat = null;
    for (Command command : commands.subList(0, commands.size() - 1)) {
      repeat = createCall(command);
      scenario.runCall(repeat);
    }
    Driver abandoningDriver = createCall(commands.getLast()).driver();
    Driver driver =
        network.wrapDriver(requireNonNull(repeat).driver(), abandoningDriver, commands.getLast());
    scenario.runCall(new Call(repeat.command(), driver, repeat.layout()));
    scenario.assertAllDates();
  }

  /** Empties the edge of the short window, so that a run across midnight has the same outcome. */
  void prepareWindow() throws Exception {
    var edge = new DateRange(WINDOW_EDGE, WINDOW_EDGE);
    scenario.runCall(createCall(new Expiry(listSites(seed), edge, null, null, false)));
  }

  /** Continues after the cluster has made the change, with commands that it affects. */
  void runAfterChange(SiteChange.Type type, LocalDate firstDate) throws Exception {
    List<String> sites = listSites(seed);
    scenario.addChange(new SiteChange(sites, type, firstDate));
    if (type == SiteChange.Type.RETIREMENT) {
      for (int step = 0; step < STEP_COUNT_AFTER_CHANGE; step++) {
        // The other interfaces would wait for the site until their timeouts.
        scenario.assertRefused(new Call(generateWrite(), drivers.getFirst(), generateLayout()));
      }
      return;
    }
    scenario.assertCounts(Selection.ALL);
    boolean hasReinsertableDates =
        type == SiteChange.Type.WINDOW && firstDate.isBefore(WINDOW_EDGE);
    for (int step = 0; step < STEP_COUNT_AFTER_CHANGE; step++) {
      Command command = generateWrite();
      // A till's write reinserts its date even if it is refused, which the model cannot express.
      if (!hasReinsertableDates || command instanceof Command.Load) {
        scenario.runCall(createCall(command));
      }
    }
    LocalDate date = CommandGenerator.DATES.getFirst();
    var basket = new Basket(sites.getLast(), date, List.of(), List.of("tea"));
    String batchId = type + "-" + firstDate;
    scenario.runCall(
        createCall(
            new TillWrite(Operation.APPEND, basket.site(), date, List.of(basket), batchId, true)));
  }

  /** Returns a load or a till's write that avoids {@link #WINDOW_EDGE}. */
  private Command generateWrite() {
    while (true) {
      Command command = generator.generateCommand();
      boolean isUsable =
          switch (command) {
            case TillWrite write -> !write.date().equals(WINDOW_EDGE);
            case Command.Load load ->
                load.baskets().stream().noneMatch(basket -> basket.hasDate(WINDOW_EDGE))
                    && (load.range() == null || !load.range().contains(WINDOW_EDGE));
            default -> false;
          };
      if (isUsable) {
        return command;
      }
    }
  }

  /** They come last and on the second site, so that they change no earlier step of a seed. */
  private void runRareCommands() throws Exception {
    String site = listSites(seed).getLast();
    List<List<Command>> sequences = new RareCommands(site, random).listSequences();
    scenario.runCall(createCall(new Expiry(List.of(site), null, null, null, false)));
    for (Command command : sequences.get(seed % sequences.size())) {
      scenario.runCall(createCall(command));
    }
  }

  /** Any 20 consecutive seeds have each operation on each kind through each interface. */
  private void runOperationOnEachKind() throws Exception {
    Operation operation = OPERATIONS.get(seed % OPERATIONS.size());
    Driver driver = drivers.get(seed % drivers.size());
    String site = listSites(seed).getLast();
    for (int index = 0; index < FIRST_OPERATIONS.size(); index++) {
      LocalDate date = CommandGenerator.DATES.get(index);
      scenario.runCall(
          createCall(generator.generateSingleLoad(FIRST_OPERATIONS.get(index), site, date)));
      scenario.runCall(
          new Call(generator.generateSingleLoad(operation, site, date), driver, generateLayout()));
    }
  }

  private Call createCall(Command command) {
    Driver driver =
        generator.selectOne(drivers.stream().filter(other -> other.isSupported(command)).toList());
    return new Call(command, driver, generateLayout());
  }

  private Layout generateLayout() {
    return Layout.generateLayout(random, scenario.getDayRules());
  }
}
