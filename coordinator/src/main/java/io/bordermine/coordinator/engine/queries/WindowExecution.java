package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.SiteWindow;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.PredicateCodec;
import io.bordermine.protocol.wire.DateCountTask;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import io.bordermine.protocol.wire.TagCell;
import io.bordermine.protocol.wire.TagCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the size of each site's window, in total, by date and by tags. It publishes no cut. */
public final class WindowExecution extends Execution {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final BasketPredicate predicate;
  private final boolean needsDates;
  private final List<String> tagNames;

  /** Null for the current windows. */
  private final @Nullable Cut answeredCut;

  private final Consumer<Map<String, SiteWindow>> onResult;
  private final Map<String, SiteWindow.DateCounts> datesBySite = new HashMap<>();

  /**
   * The position at which each site was first seen to have answered the probe, or that of {@code
   * answeredCut}.
   */
  private final Map<Site, SitePosition> probedPositions = new HashMap<>();

  private final Map<Site, SitePosition> requestedPositions = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();

  public WindowExecution(
      QuerySources sources,
      ClientRequest request,
      QueryEngine.WindowRequest windows,
      Consumer<Map<String, SiteWindow>> onResult) {
    super(sources, request, resolveSites(sources, request, windows.scope()));
    this.predicate = windows.scope().baskets().predicate();
    this.needsDates = windows.needsDates();
    this.tagNames = windows.tagNames();
    this.onResult = onResult;
    QueryEngine.AnsweredCut cut = windows.cut();
    windows
        .known()
        .forEach((site, window) ->
            Optional.ofNullable(window.dates()).ifPresent(dates -> datesBySite.put(site, dates)));
    answeredCut = cut == null ? null : cut.cut();
    if (cut != null) {
      datesBySite
          .entrySet()
          .removeIf(
              site -> !site.getValue().position().equals(cut.cut().getPosition(site.getKey())));
      // A site that has joined or been restored since the cut may have other baskets there.
      sites.stream()
          .filter(site -> site.getMember().joinedVersion() <= cut.membershipVersion())
          .forEach(site -> probedPositions.put(site, cut.cut().getPosition(site.getName())));
    }
  }

  @Override
  final boolean readsDates() {
    return predicate.limitsDates();
  }

  @Override
  public boolean isInteractive() {
    return false;
  }

  @Override
  Progress.Stage getStage() {
    return Progress.Stage.PROBING;
  }

  @Override
  Predicate<Site> selectAwaitedSites() {
    return this::isWaitingForCounts;
  }

  private boolean isWaitingForCounts(Site site) {
    SitePosition probed = probedPositions.get(site);
    return probed == null || (needsDates && !hasDatesAt(site, probed));
  }

  private boolean hasDatesAt(Site site, SitePosition position) {
    SiteWindow.DateCounts dates = datesBySite.get(site.getName());
    return dates != null && dates.position().equals(position);
  }

  @Override
  void takeStep() {
    sites.stream()
        .filter(site -> answeredCut == null && hasAnsweredProbe(site))
        .forEach(site -> probedPositions.putIfAbsent(site, site.getVerified().getPosition()));
    if (needsDates) {
      askForDates();
    }
    if (isPastSlowSiteDelay()
        || sites.stream().allMatch(site -> site.isUnreachable() || !isWaitingForCounts(site))) {
      request.finish();
      onResult.accept(
          answeredCut == null ? describeCurrentWindows() : describeWindows(answeredCut));
    }
  }

  private Map<String, SiteWindow> describeCurrentWindows() {
    Map<String, SiteWindow> windows = new TreeMap<>();
    for (Site site : sources.directory().getSites()) {
      windows.put(
          site.getName(),
          new SiteWindow(
              site.getLatestPosition().getBasketCount(),
              datesBySite.get(site.getName()),
              !isWaitingForCounts(site)));
    }
    return windows;
  }

  private Map<String, SiteWindow> describeWindows(Cut cut) {
    Map<String, SiteWindow> windows = new TreeMap<>();
    cut.positions()
        .forEach((site, position) -> {
          SiteWindow.DateCounts dates = datesBySite.get(site);
          windows.put(
              site, new SiteWindow(position.getBasketCount(), dates, !needsDates || dates != null));
        });
    return windows;
  }

  /** Asks during the probe already, and again only if that finds a later position. */
  private void askForDates() {
    Map<Site, SitePosition> due = new LinkedHashMap<>();
    for (Site site : sites) {
      SitePosition position =
          probedPositions.getOrDefault(
              site, requestedPositions.getOrDefault(site, site.getVerified().getPosition()));
      if (!hasDatesAt(site, position) && !position.equals(requestedPositions.put(site, position))) {
        calls.forEach(call -> call.removeSite(site));
        due.put(site, position);
      }
    }
    if (!due.isEmpty()) {
      Call call =
          sources
              .dispatcher()
              .createCall(
                  Request.newBuilder()
                      .setDateCount(DateCountTask.newBuilder().addAllTagNames(tagNames)),
                  new Call.Routing(new HashMap<>(), RETRY_DELAY, true),
                  (reply, _) -> reply.getRangesList().forEach(this::recordDates));
      due.forEach((site, position) -> call.addSite(site, SitePosition.ORIGIN, position));
      calls.add(call);
      call.start();
    }
  }

  private void recordDates(SiteRange range) {
    datesBySite.put(
        range.getSite(),
        new SiteWindow.DateCounts(
            Positions.decode(range.getTo()),
            range.getCountsByDayMap(),
            decodeTags(range.getTagCounts())));
  }

  private static SiteWindow.TagCounts decodeTags(TagCounts tags) {
    return new SiteWindow.TagCounts(
        PredicateCodec.decodeTags(tags.getTagsList()),
        tags.getUntaggedByDayMap(),
        tags.getCellsList().stream().map(WindowExecution::decodeCell).toList(),
        tags.getOmitsCells());
  }

  private static SiteWindow.Cell decodeCell(TagCell cell) {
    int[] days = new int[cell.getDayGapsCount()];
    int[] counts = new int[days.length];
    for (int index = 0, day = 0; index < days.length; index++) {
      day += cell.getDayGaps(index);
      days[index] = day;
      counts[index] = cell.getCounts(index);
    }
    return new SiteWindow.Cell(List.copyOf(cell.getValuesList()), days, counts);
  }

  @Override
  public void close() {
    super.close();
    calls.forEach(Call::cancel);
  }
}
