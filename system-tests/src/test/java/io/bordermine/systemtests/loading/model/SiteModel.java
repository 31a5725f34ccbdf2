package io.bordermine.systemtests.loading.model;

import io.bordermine.systemtests.loading.model.Command.Adoption;
import io.bordermine.systemtests.loading.model.Command.DateOption;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Command.LoadKey;
import io.bordermine.systemtests.loading.model.Command.SiteChange;
import io.bordermine.systemtests.loading.model.Command.TillWrite;
import io.bordermine.systemtests.loading.model.Write.Kind;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of one site. A command that adds to {@link #getRefusals} leaves the state undefined, so
 * the caller then discards this object.
 */
public final class SiteModel {
  /** Stands for the day of a write's arrival, which is after all dates of the inputs. */
  public static final LocalDate ARRIVAL_DATE = LocalDate.of(2025, 1, 1);

  private static final int MIN_EQUAL_BASKET_COUNT = 20;

  private final String site;
  private final List<Write> writes = new ArrayList<>();
  private final Set<Refusal> refusals = EnumSet.noneOf(Refusal.class);

  /** The content of each named batch, also after its expiry. */
  private final Map<String, Object> requestsByBatchId = new HashMap<>();

  /** Null without an automatic window. */
  private @Nullable LocalDate firstWindowDate;

  private boolean isRetired;

  SiteModel(String site) {
    this.site = site;
  }

  Set<Refusal> getRefusals() {
    return refusals;
  }

  List<Basket> listBaskets() {
    return selectWrites(_ -> true).stream()
        .flatMap(write -> write.listLiveVersions().stream())
        .map(version -> version.basket)
        .toList();
  }

  @Nullable DayRule getDayRule() {
    return selectWrites(_ -> true).stream()
        .flatMap(write -> Stream.ofNullable(write.dayRule))
        .reduce((_, last) -> last)
        .orElse(null);
  }

  /** Adds the batch that an earlier release has made of {@code load}. */
  void addEarlierBatch(Load load) {
    LocalDate date = Objects.requireNonNull(load.baskets().getFirst().date());
    var write = new Write(date, load.key(), null);
    write.idFields = load.idFields();
    write.lastBlockedDate = date.plusDays(1);
    write.needsAdoption = true;
    load.baskets().forEach(write::addBasket);
    writes.add(write);
  }

  /**
   * Returns null if the reply is not specified, as that of an adoption or of a repeated batch id.
   */
  @Nullable Counts applyCommand(Command command) {
    if (isRetired && (command instanceof Load || command instanceof TillWrite)) {
      refusals.add(Refusal.RETIRED_SITE);
    }
    return switch (command) {
      case SiteChange change -> {
        applyChange(change);
        yield null;
      }
      case Load load -> applyLoad(load);
      case TillWrite write -> applyTillWrite(write);
      case Expiry expiry -> applyExpiry(expiry);
      case Adoption adoption -> {
        applyAdoption(adoption);
        yield null;
      }
    };
  }

  /** A longer window counts no retained write again until its reinsertion. */
  private void applyChange(SiteChange change) {
    firstWindowDate = change.firstDate();
    isRetired = change.type() == SiteChange.Type.RETIREMENT;
    for (Write write : writes) {
      write.isRetained =
          isBeforeWindow(write)
              || (write.isRetained && change.type() != SiteChange.Type.REINSERTION);
    }
  }

  private boolean isBeforeWindow(Write write) {
    return firstWindowDate != null && write.date != null && write.date.isBefore(firstWindowDate);
  }

  private @Nullable Counts applyLoad(Load load) {
    List<Basket> baskets = load.selectBaskets(site);
    String batchId = load.key().batchId();
    List<String> request =
        baskets.stream().map(basket -> basket.date() + "=" + basket.items()).sorted().toList();
    if (isRepeat(batchId, request)) {
      if (writes.stream()
          .anyMatch(write -> Objects.equals(write.key.batchId(), batchId) && write.isObsolete())) {
        refusals.add(Refusal.BATCH_ID_IN_USE);
      }
      return null;
    }
    if (batchId != null && !selectSourceWrites(batchId).isEmpty()) {
      refusals.add(Refusal.SOURCE_IN_USE);
    }
    List<@Nullable LocalDate> dates = new ArrayList<>();
    baskets.stream().map(Basket::date).distinct().forEach(dates::add);
    DateRange range = load.range();
    if (load.operation() == Operation.OVERWRITE) {
      if (!dates.stream().allMatch(date -> range == null ? date == null : range.contains(date))) {
        refusals.add(Refusal.DATE_NOT_NAMED);
      }
      if (range != null) {
        dates.clear();
        dates.addAll(range.listDates());
      }
    }
    dates.forEach(this::checkDate);
    baskets.forEach(basket -> checkWindow(basket.date()));
    checkDating(load, dates);
    DayRule storedRule = getDayRule();
    DayRule statedRule = load.dating().resolveRule(storedRule);
    if (!dates.isEmpty()
        && storedRule != null
        && statedRule != null
        && !storedRule.equals(statedRule)
        && !load.dating().changesRule()) {
      refusals.add(Refusal.OTHER_DAY_RULE);
    }
    List<Basket> sales = baskets.stream().filter(basket -> !basket.items().isEmpty()).toList();
    if (dates.isEmpty() || isStoredSource(load, sales)) {
      storeDating(load, sales, statedRule);
      return Counts.ofPresent(sales.size());
    }
    checkEqualBaskets(load, dates, sales);
    boolean isEqualOverwrite = isStoredOverwrite(load, dates, sales);
    if (isEqualOverwrite && (statedRule == null || statedRule.equals(storedRule))) {
      storeDating(load, sales, statedRule);
      // With another spelling of its ids, the site may write the equal content again.
      return load.idFields().isEmpty() ? Counts.ofPresent(sales.size()) : null;
    }
    int writeCount = writes.size();
    Counts counts = Counts.ZERO;
    for (LocalDate date : dates) {
      counts =
          counts.add(
              loadPartition(
                  load, date, baskets.stream().filter(basket -> basket.hasDate(date)).toList()));
    }
    if (statedRule != null) {
      writes.subList(writeCount, writes.size()).forEach(write -> write.dayRule = statedRule);
    }
    storeDating(load, sales, statedRule);
    // Equal content is written again for its new day rule, unless a staged part has brought that.
    return isEqualOverwrite ? null : counts;
  }

  /** Every accepted load stores how it has dated its sales, whatever has become of them. */
  private void storeDating(Load load, List<Basket> sales, @Nullable DayRule statedRule) {
    for (List<Basket> partition : Basket.groupByPartition(sales)) {
      var write = new Write(partition.getFirst().date(), load.key(), null);
      write.holdsOnlyDating = true;
      write.dayRule = statedRule;
      write.dateOption = getDateOption(load);
      writes.add(write);
    }
  }

  /** Compares an input without ids with each date, source and named batch that stays stored. */
  private void checkEqualBaskets(Load load, List<@Nullable LocalDate> dates, List<Basket> sales) {
    if (!load.idFields().isEmpty() || load.key().statesAdditional()) {
      return;
    }
    List<Write> stored =
        selectWrites(write ->
            !write.isOverwritten
                && !(load.operation() == Operation.OVERWRITE && dates.contains(write.date)));
    List<List<String>> storedInputs = new ArrayList<>();
    for (Write write : stored) {
      for (Predicate<Write> isPart :
          List.<Predicate<Write>>of(
              other -> Objects.equals(other.date, write.date),
              other -> Objects.equals(other.date, write.date) && other.kind == Kind.SNAPSHOT,
              other -> write.key.source() != null && write.key.source().equals(other.key.source()),
              other -> other == write && (write.key.source() != null || write.isNamedLoad))) {
        storedInputs.add(
            listItems(
                stored.stream()
                    .filter(isPart)
                    .flatMap(other -> other.listLiveVersions().stream())
                    .map(version -> version.basket)));
      }
    }
    for (List<Basket> input : Basket.groupByPartition(sales)) {
      boolean hasSnapshot =
          load.operation() == Operation.CREATE
              && getPartition(input.getFirst().date()).getKind() == Kind.SNAPSHOT;
      if (input.size() >= MIN_EQUAL_BASKET_COUNT
          && !hasSnapshot
          && storedInputs.contains(listItems(input.stream()))) {
        refusals.add(Refusal.EQUAL_BASKETS);
      }
    }
  }

  private static List<String> listItems(Stream<Basket> baskets) {
    return baskets.map(basket -> basket.items().toString()).sorted().toList();
  }

  private List<Write> selectSourceWrites(@Nullable String source) {
    return selectWrites(write ->
        source != null
            && source.equals(write.key.source())
            && !write.holdsOnlyDating
            && !write.isObsolete());
  }

  private Counts loadPartition(Load load, @Nullable LocalDate date, List<Basket> baskets) {
    PartitionModel partition = getPartition(date);
    Write write = createWrite(load, date);
    List<Basket> sales = baskets.stream().filter(basket -> !basket.items().isEmpty()).toList();
    Counts counts =
        switch (load.operation()) {
          case INSERT, UPSERT -> {
            if (partition.hasOtherIdFields(load.idFields())) {
              refusals.add(Refusal.OTHER_ID_FIELDS);
            }
            if (load.operation() == Operation.INSERT) {
              yield partition.writeReceipts(write, baskets, false, false);
            }
            // An exchange may be a part of a stored receipt, so it is inserted.
            Write exchanges = createWrite(load, date);
            Counts inserted =
                partition.writeReceipts(
                    exchanges, baskets.stream().filter(Basket::hasReturn).toList(), false, false);
            storeUnlessEmpty(exchanges);
            yield inserted.add(
                partition.writeReceipts(
                    write,
                    baskets.stream().filter(basket -> !basket.hasReturn()).toList(),
                    true,
                    false));
          }
          case CREATE -> partition.createSnapshot(write, sales);
          case APPEND -> {
            Kind kind = partition.getKind();
            if (kind != null && kind != Kind.BATCHES && !load.key().isAdditional()) {
              refusals.add(Refusal.OTHER_KIND);
            }
            if (load.key().source() != null && !partition.isAdditional(load.key())) {
              refusals.add(Refusal.EARLIER_BASKETS);
            }
            yield partition.appendBaskets(write, sales);
          }
          case OVERWRITE -> {
            checkNoClaim(partition, load.sites().size() == LoadingModel.SITE_COUNT);
            baskets.stream()
                .filter(basket -> basket.items().isEmpty())
                .forEach(basket -> write.tombstones.put(basket.id(), false));
            yield partition.overwriteBaskets(write, sales);
          }
        };
    storeUnlessEmpty(write);
    return counts;
  }

  private Write createWrite(Load load, @Nullable LocalDate date) {
    Kind kindWithoutIds = load.operation() == Operation.APPEND ? Kind.BATCHES : Kind.SNAPSHOT;
    var write =
        new Write(date, load.key(), load.idFields().isEmpty() ? kindWithoutIds : Kind.RECEIPTS);
    write.idFields = load.idFields();
    write.claim = getClaim(load);
    write.dayRule = getDayRule();
    write.dateOption = getDateOption(load);
    write.isNamedLoad = load.key().batchId() != null;
    return write;
  }

  /** Under the default rule, both kinds of column give the same dates. */
  private DateOption getDateOption(Load load) {
    return DayRule.DEFAULT.equals(load.dating().resolveRule(getDayRule()))
        ? DateOption.DATE
        : load.dating().option();
  }

  private void checkDating(Load load, List<@Nullable LocalDate> dates) {
    DateOption option = getDateOption(load);
    if (option == DateOption.DATE || load.dating().changesRule()) {
      return;
    }
    for (Write write : selectWrites(write -> !write.isOverwritten && write.hasDatedBaskets())) {
      if (write.date != null
          && write.dateOption != DateOption.DATE
          && write.dateOption != option
          && (dates.contains(write.date.minusDays(1)) || dates.contains(write.date.plusDays(1)))
          && !(load.operation() == Operation.OVERWRITE && dates.contains(write.date))) {
        refusals.add(Refusal.OTHER_DATING);
      }
    }
  }

  private static @Nullable Object getClaim(Load load) {
    return load.isSpread() ? load.baskets() : null;
  }

  private void storeUnlessEmpty(Write write) {
    if (!write.hasContent()) {
      // It has dated nothing by a rule that it does not state.
      write.dayRule = null;
    }
    if (write.hasContent() || !write.skippedIds.isEmpty()) {
      writes.add(write);
    }
  }

  private void checkWindow(@Nullable LocalDate date) {
    if (firstWindowDate != null && (date == null || date.isBefore(firstWindowDate))) {
      refusals.add(Refusal.OUTSIDE_WINDOW);
    }
  }

  private void checkDate(@Nullable LocalDate date) {
    checkWindow(date);
    if (writes.stream()
        .anyMatch(write ->
            write.isRetained && !isBeforeWindow(write) && !write.listLiveVersions().isEmpty())) {
      refusals.add(Refusal.RETAINED_BASKETS);
    }
    for (Write write : selectWrites(_ -> true)) {
      if (!write.listLiveVersions().isEmpty() && (write.date == null) != (date == null)) {
        refusals.add(Refusal.UNDATED_BESIDE_DATED);
      }
      if (write.lastBlockedDate != null
          && !write.listLiveVersions().isEmpty()
          && (date == null || !date.isAfter(write.lastBlockedDate))) {
        refusals.add(Refusal.UNCONFIRMED_DATE);
      }
    }
  }

  /** A part of a spread input at another site would count beside its replacement. */
  private void checkNoClaim(PartitionModel partition, boolean overwritesAllSites) {
    if (!overwritesAllSites
        && partition.streamCurrentWrites().anyMatch(write -> write.claim != null)) {
      refusals.add(Refusal.OTHER_CLAIM);
    }
  }

  private boolean isStoredSource(Load load, List<Basket> baskets) {
    String source = load.key().source();
    List<Write> stored = selectSourceWrites(source);
    if (stored.isEmpty()) {
      return false;
    }
    if (stored.getFirst().idFields.isEmpty() != load.idFields().isEmpty()
        || (load.idFields().isEmpty()
            && !(PartitionModel.hasContent(stored, baskets)
                && Objects.equals(stored.getFirst().claim, getClaim(load))))) {
      refusals.add(Refusal.SOURCE_IN_USE);
    }
    return load.idFields().isEmpty();
  }

  /** Returns whether {@code dates} have only an overwrite with the content of {@code load}. */
  private boolean isStoredOverwrite(
      Load load, List<@Nullable LocalDate> dates, List<Basket> baskets) {
    List<Write> stored =
        selectWrites(
            write -> !write.isOverwritten && write.hasContent() && dates.contains(write.date));
    return load.operation() == Operation.OVERWRITE
        && load.key().batchId() == null
        && stored.size() == dates.size()
        && stored.stream()
            .allMatch(write ->
                write.isOverwrite
                    && (write.idFields.equals(load.idFields())
                        || getPartition(write.date).isEmptyOverwrite(write))
                    && Objects.equals(write.claim, getClaim(load)))
        && PartitionModel.hasContent(stored, baskets, true)
        && stored.stream()
            .allMatch(write ->
                write
                    .tombstones
                    .keySet()
                    .equals(
                        load.selectBaskets(site).stream()
                            .filter(
                                basket -> basket.hasDate(write.date) && basket.items().isEmpty())
                            .map(Basket::id)
                            .collect(Collectors.toSet())));
  }

  private boolean isRepeat(@Nullable String batchId, Object request) {
    Object first = batchId == null ? null : requestsByBatchId.putIfAbsent(batchId, request);
    if (first != null && !first.equals(request)) {
      refusals.add(Refusal.BATCH_ID_IN_USE);
    }
    return first != null;
  }

  private @Nullable Counts applyTillWrite(TillWrite request) {
    if (isRepeat(request.batchId(), request)) {
      return null;
    }
    checkWindow(request.date());
    // A till's write first reinserts its date.
    writes.stream()
        .filter(write -> request.date().equals(write.date))
        .forEach(write -> write.isRetained = false);
    PartitionModel partition = getPartition(request.date());
    List<Basket> baskets = request.baskets().stream().map(Basket::removePadding).toList();
    boolean hasIds = !baskets.getFirst().id().isEmpty();
    Kind kindWithoutIds = request.operation() == Operation.OVERWRITE ? Kind.SNAPSHOT : Kind.BATCHES;
    var write =
        new Write(
            request.date(),
            new LoadKey(null, request.batchId(), request.isAdditional()),
            hasIds ? Kind.RECEIPTS : kindWithoutIds);
    write.idFields = hasIds ? PartitionModel.UNNAMED_FIELD : List.of();
    if (request.date().equals(ARRIVAL_DATE)) {
      write.lastBlockedDate = ARRIVAL_DATE;
      write.needsAdoption = true;
    }
    writes.add(write);
    if (request.operation() == Operation.OVERWRITE) {
      return partition.overwriteBaskets(
          write, baskets.stream().filter(basket -> !basket.items().isEmpty()).toList());
    }
    if (!hasIds) {
      if (partition.isOverwritten() && !request.isAdditional()) {
        refusals.add(Refusal.OVERWRITTEN_DATE);
      }
      return partition.appendBaskets(write, baskets);
    }
    // The order of several values without names would be a guess.
    if (partition.hasOtherIdFields(write.idFields)
        && (!request.isAdditional() || baskets.getFirst().id().size() > 1)) {
      refusals.add(Refusal.OTHER_ID_FIELDS);
    }
    return partition.writeReceipts(write, baskets, request.operation() == Operation.UPSERT, true);
  }

  private @Nullable Counts applyExpiry(Expiry expiry) {
    DateRange range = expiry.range();
    String source = expiry.source();
    String batchId = expiry.batchId();
    List<Write> expired =
        writes.stream()
            .filter(write ->
                (range == null || range.contains(write.date))
                    && (source == null || source.equals(write.key.source()))
                    && (batchId == null || batchId.equals(write.key.batchId())))
            .toList();
    if (batchId != null && expired.isEmpty()) {
      if (!requestsByBatchId.containsKey(batchId)) {
        refusals.add(Refusal.UNKNOWN_BATCH);
      }
      return null;
    }
    writes.removeAll(expired);
    long basketCount = 0;
    for (Write write : expired) {
      write.isExpired = true;
      for (Write.Version version : write.listLiveVersions()) {
        basketCount += write.isRetained ? 0 : 1;
        List<String> id = version.basket.id();
        if (!expiry.isForced()
            && !id.isEmpty()
            && getPartition(write.date).writes().stream()
                .anyMatch(other -> other.hasSubmitted(id))) {
          refusals.add(Refusal.SHARED_RECEIPTS);
        }
      }
    }
    return Counts.ofRemoved(basketCount);
  }

  private void applyAdoption(Adoption adoption) {
    LocalDate lastReadOnlyDate = adoption.fromDate().minusDays(1);
    for (Write write : writes) {
      if (write.lastBlockedDate == null || write.date == null) {
        continue;
      }
      if (write.date.isBefore(adoption.fromDate())) {
        write.lastBlockedDate = Collections.min(List.of(write.lastBlockedDate, lastReadOnlyDate));
        continue;
      }
      write.lastBlockedDate = null;
      write.kind = write.idFields.isEmpty() ? Kind.SNAPSHOT : Kind.RECEIPTS;
      if (!write.idFields.isEmpty()
          && !write.isOverwritten
          && write.idFields.size() != adoption.idFields().size()) {
        refusals.add(Refusal.OTHER_ID_FIELDS);
      }
      if (getPartition(write.date)
              .streamIdWrites()
              .map(other -> other.idFields.size())
              .distinct()
              .count()
          > 1) {
        refusals.add(Refusal.MIXED_IDS);
      }
    }
  }

  private PartitionModel getPartition(@Nullable LocalDate date) {
    return new PartitionModel(selectWrites(write -> Objects.equals(write.date, date)), refusals);
  }

  /** Omits the retained writes, which decide no other. */
  private List<Write> selectWrites(Predicate<Write> filter) {
    return writes.stream().filter(write -> !write.isRetained).filter(filter).toList();
  }
}
