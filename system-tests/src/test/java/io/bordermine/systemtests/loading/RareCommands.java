package io.bordermine.systemtests.loading;

import static io.bordermine.systemtests.loading.CommandGenerator.DATES;
import static io.bordermine.systemtests.loading.CommandGenerator.ITEMS;
import static io.bordermine.systemtests.loading.CommandGenerator.TILL_AND_RECEIPT;

import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.DateOption;
import io.bordermine.systemtests.loading.model.Command.Dating;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.LoadKey;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.DateRange;
import io.bordermine.systemtests.loading.model.DayRule;
import io.bordermine.systemtests.loading.model.Operation;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;

/** Sequences for an empty site that {@link CommandGenerator} draws too seldom, or never. */
record RareCommands(String site, Random random) {
  private static final LocalDate DATE = DATES.getFirst();
  private static final LocalDate NEXT_DATE = DATES.get(1);
  private static final List<String> RECEIPT = List.of("receipt");
  private static final LoadKey SOURCE = new LoadKey("day", null, false);

  /** The model predicts their outcomes, like those of any other command. */
  List<List<Command>> listSequences() {
    var named = new LoadKey(null, "day", false);
    var rule = new DayRule(ZoneId.of("Asia/Tokyo"), LocalTime.of(4, 0));
    var byTime = new Dating(DateOption.TIME_COLUMN, rule, false);
    return List.of(
        List.of(
            createTillWrite("reused", Operation.APPEND, createBaskets(DATE, 1)),
            createTillWrite("reused", Operation.APPEND, createBaskets(NEXT_DATE, 1))),
        List.of(
            createLoad(Operation.APPEND, named, createBaskets(DATE, 2)),
            createLoad(Operation.APPEND, named, createBaskets(NEXT_DATE, 2))),
        List.of(
            createLoad(Operation.APPEND, SOURCE, createBaskets(DATE, 2)),
            createLoad(Operation.APPEND, named, createBaskets(DATE, 2))),
        List.of(
            createLoad(Operation.APPEND, SOURCE, createBaskets(DATE, 2)),
            createTillWrite("fix", Operation.OVERWRITE, createBaskets(DATE, 1)),
            new Expiry(List.of(site), null, null, "fix", false),
            createLoad(Operation.APPEND, SOURCE, createBaskets(DATE, 2))),
        List.of(
            generateLargeLoad(DATE, "one"),
            generateLargeLoad(NEXT_DATE, "two"),
            generateLargeLoad(DATE, "three")),
        List.of(
            createTillWrite("plain", Operation.INSERT, List.of(createReceipt("tea", "1"))),
            createTillWrite("equal", Operation.INSERT, List.of(createReceipt("tea", "01"))),
            createTillWrite("other", Operation.INSERT, List.of(createReceipt("jam", "001")))),
        List.of(
            createLoad(
                Operation.INSERT,
                LoadKey.NONE,
                List.of(createReceipt("tea", "1", "2"), createReceipt("jam", "2", "1"))),
            createTillWrite("array", Operation.UPSERT, List.of(createReceipt("rye", "2", "1")))),
        List.of(
            createTillWrite("sales", Operation.INSERT, List.of(createReceipt("tea", "1"))),
            createLoad(Operation.INSERT, LoadKey.NONE, List.of(createReceipt("tea", "1")), byTime),
            createLoad(
                Operation.INSERT,
                LoadKey.NONE,
                List.of(new Basket(site, NEXT_DATE, List.of("1"), List.of("tea"))),
                Dating.BY_DATE_COLUMN)));
  }

  /** Returns sequences whose last command would undo a repeat of the one before it. */
  List<List<Command>> listRepeatConflicts() {
    var named = new LoadKey(null, "rerun", false);
    List<Basket> sale = List.of(createReceipt("tea", "1"));
    List<Basket> correction = List.of(createReceipt("jam", "1"));
    List<Basket> voids = List.of(new Basket(site, DATE, List.of("1"), List.of()));
    return List.of(
        List.of(
            createLoad(Operation.INSERT, named, sale),
            new Expiry(List.of(site), new DateRange(DATE, DATE), null, null, false)),
        List.of(
            createLoad(Operation.OVERWRITE, new LoadKey(null, "rerun-overwrite", false), sale),
            createLoad(Operation.OVERWRITE, LoadKey.NONE, correction)),
        List.of(
            createTillWrite("rerun-sale", Operation.INSERT, sale),
            createTillWrite("rerun-void", Operation.UPSERT, voids),
            createTillWrite("late", Operation.UPSERT, correction)));
  }

  /** Its baskets are as many as need {@code additional} beside equal ones, or one fewer. */
  private Load generateLargeLoad(LocalDate date, String name) {
    List<Basket> baskets = createBaskets(date, random.nextInt(6) == 0 ? 19 : 20);
    boolean isAdditional = random.nextInt(4) == 0;
    return switch (random.nextInt(4)) {
      case 0 -> createLoad(Operation.CREATE, LoadKey.NONE, baskets);
      case 1 -> createLoad(Operation.OVERWRITE, new LoadKey(null, null, isAdditional), baskets);
      case 2 -> createLoad(Operation.APPEND, new LoadKey(name, null, isAdditional), baskets);
      default -> createLoad(Operation.APPEND, new LoadKey(null, name, isAdditional), baskets);
    };
  }

  private List<Basket> createBaskets(LocalDate date, int basketCount) {
    return IntStream.range(0, basketCount)
        .mapToObj(index -> new Basket(site, date, List.of(), ITEMS.subList(index % 3, 4)))
        .toList();
  }

  private Basket createReceipt(String item, String... id) {
    return new Basket(site, DATE, List.of(id), List.of(item));
  }

  private TillWrite createTillWrite(String batchId, Operation operation, List<Basket> baskets) {
    LocalDate date = Objects.requireNonNull(baskets.getFirst().date());
    return new TillWrite(operation, site, date, baskets, batchId, false);
  }

  private Load createLoad(Operation operation, LoadKey key, List<Basket> baskets) {
    return createLoad(operation, key, baskets, Dating.BY_DATE);
  }

  private Load createLoad(Operation operation, LoadKey key, List<Basket> baskets, Dating dating) {
    Basket first = baskets.getFirst();
    LocalDate date = Objects.requireNonNull(first.date());
    return new Load(
        operation,
        List.of(site),
        dating.usesTimes() ? baskets.stream().map(basket -> basket.withHour(3)).toList() : baskets,
        first.id().isEmpty() ? List.of() : first.id().size() == 1 ? RECEIPT : TILL_AND_RECEIPT,
        key,
        operation == Operation.OVERWRITE ? new DateRange(date, date) : null,
        dating,
        false);
  }
}
