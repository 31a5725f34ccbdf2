package io.bordermine.systemtests.loading;

import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Adoption;
import io.bordermine.systemtests.loading.model.Command.DateOption;
import io.bordermine.systemtests.loading.model.Command.Dating;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.LoadKey;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.DateRange;
import io.bordermine.systemtests.loading.model.DayRule;
import io.bordermine.systemtests.loading.model.Operation;
import io.bordermine.systemtests.loading.model.SiteModel;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws commands from so few dates, ids and items that most of them meet stored keys. */
final class CommandGenerator {
  static final List<String> ITEMS = List.of("jam", "oil", "rye", "tea");
  static final List<LocalDate> DATES =
      new DateRange(LocalDate.of(2024, 3, 1), LocalDate.of(2024, 3, 4)).listDates();
  static final List<String> TILL_AND_RECEIPT = List.of("receipt", "till");
  private static final List<DayRule> DAY_RULES =
      List.of(
          new DayRule(ZoneId.of("America/Chicago"), LocalTime.MIDNIGHT),
          new DayRule(ZoneId.of("Asia/Tokyo"), LocalTime.of(4, 0)));

  /** The baskets without ids of a date are usually these, as in {@link ReleaseSites}. */
  static final List<List<String>> USUAL_ITEMS =
      List.of(List.of("jam", "rye"), List.of("jam", "rye", "tea"), List.of("jam", "oil"));

  private static final List<List<String>> ID_FIELDS =
      List.of(
          TILL_AND_RECEIPT,
          TILL_AND_RECEIPT,
          List.of("receipt"),
          List.of("receipt"),
          List.of("bon"),
          List.of("at:time", "till"),
          List.of("at", "till"));

  /** The first and the last hour of a business date under each rule, and two others. */
  private static final List<Integer> HOURS = List.of(0, 3, 4, 12, 22, 23);

  private final Random random;

  /** Separate from {@link #random}, so that the hours change no other choice of a seed. */
  private final Random hourRandom;

  private final List<String> sites;
  private final boolean hasEarlierBatches;
  private final List<String> usualFields;
  private final DayRule usualRule;
  private final int undatedPercent;

  /** The share of the commands that go to one partition, whose history thus gets long. */
  private final int focusPercent;

  private final LocalDate focusDate;
  private final Map<List<Object>, Boolean> usesIdsByPartition = new HashMap<>();
  private final List<Command> history = new ArrayList<>();

  CommandGenerator(
      Random random, Random hourRandom, List<String> sites, boolean hasEarlierBatches) {
    this.random = random;
    this.hourRandom = hourRandom;
    this.sites = sites;
    this.hasEarlierBatches = hasEarlierBatches;
    usualFields = hasEarlierBatches ? TILL_AND_RECEIPT : selectOne(ID_FIELDS);
    usualRule = selectOne(DAY_RULES);
    undatedPercent = !hasEarlierBatches && occurs(20) ? 80 : 3;
    focusPercent = selectOne(List.of(0, 50, 90));
    focusDate = selectOne(DATES);
  }

  Command generateCommand() {
    int percentile = random.nextInt(100);
    Command command;
    if (percentile < 15 && !history.isEmpty()) {
      command = selectOne(history);
    } else if (percentile < 30) {
      command = generateTillWrite();
    } else if (percentile < 40) {
      command = generateExpiry();
    } else if (percentile < (hasEarlierBatches ? 50 : 42)) {
      command =
          new Adoption(
              selectSites(),
              selectOne(DATES),
              occurs(80) ? TILL_AND_RECEIPT.reversed() : List.of());
    } else if (percentile >= 94) {
      command = generateSpread();
    } else {
      command = generateLoad();
    }
    history.add(command);
    return command;
  }

  /** Returns a load of one partition, which a site takes as one step. */
  Load generateSingleLoad(Operation operation, String site, LocalDate date) {
    List<String> fields = selectFields(operation, site, date);
    usesIdsByPartition.putIfAbsent(List.of(site, date), !fields.isEmpty());
    List<Basket> baskets = generateBaskets(site, date, fields, false);
    var range = operation == Operation.OVERWRITE ? new DateRange(date, date) : null;
    return new Load(
        operation,
        List.of(site),
        baskets,
        fields,
        generateKey(operation, true),
        range,
        Dating.BY_DATE,
        false);
  }

  <T> T selectOne(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private Load generateLoad() {
    List<String> loadedSites = selectSites();
    boolean isUndated =
        loadedSites.equals(sites.subList(0, 1)) ? occurs(undatedPercent) : occurs(2);
    DateRange range = generateRange();
    boolean usesIds = usesIds(loadedSites.getFirst(), range.from()) == occurs(85);
    Operation operation =
        occurs(15)
            ? Operation.OVERWRITE
            : usesIds
                ? (occurs(60) ? Operation.INSERT : Operation.UPSERT)
                : (occurs(60) ? Operation.CREATE : Operation.APPEND);
    List<String> fields = selectFields(operation, loadedSites.getFirst(), range.from());
    List<Basket> baskets = new ArrayList<>();
    for (String site : loadedSites) {
      baskets.addAll(generateBaskets(site, isUndated ? null : range.to(), fields, true));
      if (!isUndated && !range.from().equals(range.to()) && occurs(80)) {
        baskets.addAll(generateBaskets(site, range.from(), fields, true));
      }
    }
    DateRange namedRange = null;
    if (operation == Operation.OVERWRITE && !isUndated && occurs(95)) {
      // The narrower range makes the baskets of the first date late ones.
      namedRange = occurs(80) ? range : new DateRange(range.to(), range.to());
      if (loadedSites.size() == 1 && occurs(10)) {
        baskets.clear();
      }
    }
    boolean usesTimes = !isUndated && !baskets.isEmpty() && occurs(25);
    DayRule rule = usesTimes && occurs(60) ? (occurs(80) ? usualRule : selectOne(DAY_RULES)) : null;
    boolean hasOneDate =
        baskets.stream().allMatch(basket -> basket.hasDate(range.to()))
            && (operation != Operation.OVERWRITE
                || new DateRange(range.to(), range.to()).equals(namedRange));
    DateOption option =
        usesTimes
            ? DateOption.TIME_COLUMN
            : (isUndated || baskets.isEmpty() || (hasOneDate && occurs(60)))
                ? DateOption.DATE
                : DateOption.DATE_COLUMN;
    var dating = new Dating(option, rule, option != DateOption.DATE && occurs(15));
    LoadKey key = generateKey(operation, Basket.groupByPartition(baskets).size() == 1);
    // A replacement without hours has an empty column of that name.
    if (usesTimes && (!operation.replacesBaskets() || hourRandom.nextInt(5) > 0)) {
      baskets.replaceAll(basket -> basket.withHour(selectHour(basket, rule != null)));
    }
    return new Load(operation, loadedSites, baskets, fields, key, namedRange, dating, false);
  }

  /** Returns {@code load} with another hour for its first basket. */
  Load changeFirstHour(Load load) {
    List<Basket> baskets = new ArrayList<>(load.baskets());
    Basket first = baskets.getFirst();
    baskets.set(0, first.withHour(Objects.equals(first.hour(), 12) ? 3 : 12));
    return new Load(
        load.operation(),
        load.sites(),
        baskets,
        load.idFields(),
        load.key(),
        load.range(),
        load.dating(),
        load.isSpread());
  }

  /** Most baskets have the same hour in every load. */
  private int selectHour(Basket basket, boolean statesRule) {
    // Without --day-start, the readers refuse an id that has lines on both sides of midnight.
    int hourCount = statesRule ? HOURS.size() : HOURS.size() - 1;
    return HOURS.get(
        hourRandom.nextInt(4) == 0
            ? hourRandom.nextInt(hourCount)
            : Math.floorMod(List.of(basket.id(), basket.items()).hashCode(), HOURS.size() - 1));
  }

  /** Each site's share is the same one or two baskets, so that it is known. */
  private Load generateSpread() {
    Operation operation =
        selectOne(
            List.of(Operation.CREATE, Operation.CREATE, Operation.APPEND, Operation.OVERWRITE));
    LocalDate date = selectDate();
    List<List<String>> share = USUAL_ITEMS.subList(0, random.nextInt(1, 3));
    List<Basket> baskets =
        sites.stream()
            .flatMap(site -> share.stream().map(items -> new Basket(site, date, List.of(), items)))
            .toList();
    var range = operation == Operation.OVERWRITE ? new DateRange(date, date) : null;
    return new Load(
        operation,
        sites,
        baskets,
        List.of(),
        generateKey(operation, false),
        range,
        Dating.BY_DATE,
        true);
  }

  private TillWrite generateTillWrite() {
    String site = selectSite();
    LocalDate date = selectDate();
    boolean usesIds = usesIds(site, date) == occurs(80);
    Operation operation =
        occurs(8)
            ? Operation.OVERWRITE
            : !usesIds ? Operation.APPEND : occurs(60) ? Operation.INSERT : Operation.UPSERT;
    if (operation == Operation.APPEND && occurs(12)) {
      date = SiteModel.ARRIVAL_DATE;
    }
    List<Basket> baskets =
        generateBaskets(site, date, usesIds ? List.of("id") : List.of(), false).stream()
            .filter(basket -> usesIds || !basket.items().isEmpty())
            .toList();
    return new TillWrite(
        operation,
        site,
        date,
        baskets,
        "till-" + history.size(),
        operation != Operation.OVERWRITE && occurs(20));
  }

  private Expiry generateExpiry() {
    int percentile = random.nextInt(100);
    if (percentile < 30) {
      return new Expiry(selectSites(), percentile < 8 ? null : generateRange(), null, null, false);
    }
    if (percentile < 45) {
      return new Expiry(
          selectSites(), occurs(20) ? generateRange() : null, selectSource(), null, occurs(25));
    }
    List<Expiry> expiries =
        new ArrayList<>(List.of(new Expiry(sites.subList(0, 1), null, null, "batch-0", false)));
    for (Command command : history) {
      if (command instanceof TillWrite write) {
        expiries.add(new Expiry(write.sites(), null, null, write.batchId(), occurs(25)));
      } else if (command instanceof Load load && load.key().batchId() != null) {
        expiries.add(new Expiry(load.sites(), null, null, load.key().batchId(), false));
      } else if (command instanceof Load load && load.key().source() != null) {
        expiries.add(new Expiry(load.sites(), null, load.key().source(), null, occurs(25)));
      }
    }
    return selectOne(expiries);
  }

  private LoadKey generateKey(Operation operation, boolean isOnePartition) {
    return switch (operation) {
      case CREATE, OVERWRITE -> LoadKey.NONE;
      case INSERT, UPSERT ->
          occurs(30)
              ? new LoadKey(selectOne(List.of("night", "correction", selectSource())), null, false)
              : new LoadKey(null, null, occurs(15));
      case APPEND ->
          isOnePartition && occurs(40)
              ? new LoadKey(null, "batch-" + random.nextInt(3), occurs(30))
              : new LoadKey(selectSource(), null, occurs(30));
    };
  }

  /** An earlier release has loaded a source with the name of its site. */
  private String selectSource() {
    return selectOne(List.of("first", "second", "third", sites.getFirst()));
  }

  private List<String> selectFields(Operation operation, String site, LocalDate date) {
    boolean hasIds =
        switch (operation) {
          case INSERT, UPSERT -> true;
          case CREATE, APPEND -> false;
          case OVERWRITE -> usesIds(site, date) == occurs(70);
        };
    return !hasIds ? List.of() : occurs(88) ? usualFields : selectOne(ID_FIELDS);
  }

  /** The first basket is always a plain sale. */
  private List<Basket> generateBaskets(
      String site, @Nullable LocalDate date, List<String> fields, boolean allowsReturns) {
    if (fields.isEmpty()) {
      Stream<List<String>> items =
          switch (random.nextInt(8)) {
            case 0 -> Stream.concat(USUAL_ITEMS.stream(), Stream.of(USUAL_ITEMS.getFirst()));
            case 1 ->
                Stream.of(USUAL_ITEMS.getFirst(), USUAL_ITEMS.getFirst(), USUAL_ITEMS.getLast());
            case 2 -> USUAL_ITEMS.stream().limit(1);
            case 3 -> Stream.concat(USUAL_ITEMS.stream(), Stream.of(List.<String>of()));
            default -> USUAL_ITEMS.stream();
          };
      return items.map(basketItems -> new Basket(site, date, List.of(), basketItems)).toList();
    }
    List<Integer> indexes = new ArrayList<>(List.of(0, 1, 2, 3));
    Collections.shuffle(indexes, random);
    List<Basket> receipts = new ArrayList<>();
    for (int index : indexes.subList(0, random.nextInt(1, indexes.size() + 1))) {
      boolean isVoid = !receipts.isEmpty() && occurs(12);
      List<String> items =
          isVoid
              ? List.of()
              : occurs(80)
                  ? USUAL_ITEMS.get(index % USUAL_ITEMS.size())
                  : ITEMS.subList(random.nextInt(1, 3), 3);
      boolean hasReturn = allowsReturns && !receipts.isEmpty() && occurs(isVoid ? 30 : 6);
      receipts.add(new Basket(site, date, createId(fields, index), items, hasReturn, null));
    }
    return receipts;
  }

  /** Receipt 1 of till 2 and receipt 2 of till 1 differ only by the names of their values. */
  static List<String> createId(List<String> fields, int index) {
    if (fields.size() == 1) {
      return List.of(String.valueOf(index + 1));
    }
    String number = String.valueOf(index % 2 + 1);
    return List.of(
        fields.equals(TILL_AND_RECEIPT) ? number : "2024-03-01T10:0" + number + ":00",
        String.valueOf(index / 2 + 1));
  }

  private DateRange generateRange() {
    int lastIndex = DATES.indexOf(selectDate());
    int firstIndex = Math.max(0, lastIndex - selectOne(List.of(0, 0, 0, 1, 1, 2)));
    return new DateRange(DATES.get(firstIndex), DATES.get(lastIndex));
  }

  private List<String> selectSites() {
    return occurs(20) ? sites : List.of(selectSite());
  }

  String selectSite() {
    return occurs(focusPercent) ? sites.getFirst() : selectOne(sites);
  }

  LocalDate selectDate() {
    return occurs(focusPercent) ? focusDate : selectOne(DATES);
  }

  private boolean usesIds(String site, LocalDate date) {
    return usesIdsByPartition.computeIfAbsent(List.of(site, date), _ -> occurs(65));
  }

  private boolean occurs(int percent) {
    return random.nextInt(100) < percent;
  }
}
