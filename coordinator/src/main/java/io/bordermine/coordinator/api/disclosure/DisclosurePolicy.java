package io.bordermine.coordinator.api.disclosure;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.SettingRange;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.ItemView;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.Grouping;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Restricts analyst tokens to counts and scopes of at least {@code minDisclosedCount} baskets. */
public final class DisclosurePolicy {
  private static final Duration MAX_CHAIN_SIZE_AGE = Duration.ofSeconds(1);

  static final Duration SLOW_SITE_TIMEOUT = Duration.ofSeconds(10);

  private static final String DISCLOSURE_ATTRIBUTE = "bordermine.disclosure";

  final QueryEngine engine;
  final WindowCache windowCache;
  private final int configuredCount;
  private final @Nullable SettingsService settings;
  private volatile @Nullable ChainSize lastChainSize;

  /** Counts at these positions stay permitted after later batches, whose dates are unknown. */
  final Set<CheckedPosition> undividedPositions =
      Collections.newSetFromMap(
          Caffeine.newBuilder().maximumSize(50_000).<CheckedPosition, Boolean>build().asMap());

  /** The saved results of earlier releases that have passed a check, by id and setting. */
  final Set<String> permittedResults =
      Collections.newSetFromMap(
          Caffeine.newBuilder().maximumSize(2000).<String, Boolean>build().asMap());

  record CheckedPosition(String site, SitePosition position, BasketPredicate predicate) {
    CheckedPosition(String site, SitePosition position, QueryEngine.Scope scope) {
      this(site, position, scope.baskets().predicate());
    }
  }

  private record ChainSize(long basketCount, long timeNanos) {}

  public DisclosurePolicy(
      QueryEngine engine, int minDisclosedCount, @Nullable SettingsService settings) {
    this.engine = engine;
    windowCache = new WindowCache(engine);
    this.settings = settings;
    configuredCount = minDisclosedCount;
  }

  public Disclosure getDisclosure(Context context) {
    return hasRestrictedToken(context) ? getRestrictedDisclosure(context) : Disclosure.UNRESTRICTED;
  }

  static boolean hasRestrictedToken(Context context) {
    return Requests.findToken(context)
        .filter(
            token -> token.role() != Token.Role.ADMINISTRATOR && token.role() != Token.Role.TRUSTED)
        .isPresent();
  }

  /** Returns the same value throughout a request, so that its checks and its masks agree. */
  private Disclosure getRestrictedDisclosure(Context context) {
    Disclosure disclosure = context.attribute(DISCLOSURE_ATTRIBUTE);
    if (disclosure == null) {
      // Other requests get no counts before all sites have reported; see Permit.listUncheckedSites.
      if (settings != null && hasRestrictedToken(context) && readsSavedResults(context)) {
        ClientConnection connection = ClientConnection.of(context);
        connection.awaitEngine(settings.confirmSettings(), connection::checkConnected);
      }
      disclosure = new Disclosure(getMinDisclosedCount());
      context.attribute(DISCLOSURE_ATTRIBUTE, disclosure);
    }
    return disclosure;
  }

  private static boolean readsSavedResults(Context context) {
    return context.endpoint().path.startsWith("/v1/saved-results")
        || Documents.isSavedResultId(context.pathParamMap().getOrDefault("resultId", ""));
  }

  int getMinDisclosedCount() {
    return settings == null ? configuredCount : settings.getSettings().getMinDisclosedCount();
  }

  /** Returns the number of baskets at all sites, as of at most {@link #MAX_CHAIN_SIZE_AGE} ago. */
  long getChainSize(ClientConnection connection, Runnable onIdle) {
    ChainSize size = lastChainSize;
    if (size == null || System.nanoTime() - size.timeNanos() > MAX_CHAIN_SIZE_AGE.toNanos()) {
      size =
          new ChainSize(
              connection.awaitEngine(engine.getStatus(), onIdle).countLatestBaskets(),
              System.nanoTime());
      lastChainSize = size;
    }
    return size.basketCount();
  }

  /** Returns the mask for what any token may read later, such as a stored result. */
  public Disclosure getStrictestDisclosure(Context context) {
    return Requests.findToken(context).isPresent()
        ? getRestrictedDisclosure(context)
        : Disclosure.UNRESTRICTED;
  }

  /**
   * Refuses a forbidden scope or threshold from basket counts alone, before any itemset is counted.
   * For any token, it also refuses a tag or value that no site in scope has.
   *
   * @param threshold null if the request has none
   * @param onIdle runs while the sites answer, and may throw to cancel
   */
  public Permit checkRequest(
      Context context,
      @Nullable Threshold threshold,
      QueryEngine.Scope scope,
      Duration timeout,
      Runnable onIdle) {
    Permit permit =
        new Permit(this, context, getDisclosure(context), threshold, scope, timeout, onIdle);
    permit.checkTags();
    permit.renew();
    return permit;
  }

  /** Refuses item groups to a restricted token; see journal/decisions/item-groups-in-scopes.md. */
  public void checkItemView(Context context, ItemView view) {
    if (!view.groups().isEmpty() && !getDisclosure(context).equals(Disclosure.UNRESTRICTED)) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "an analyst token cannot use itemGroups, because a group minus its items can be one basket; use level, or a token of the role trusted");
    }
  }

  /** Refuses sums of amounts to a restricted token; see journal/decisions/values.md. */
  public void checkValues(Context context) {
    if (!getDisclosure(context).equals(Disclosure.UNRESTRICTED)) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "an analyst token cannot use values, because one unusual amount marks its basket in every sum; use a token of the role trusted");
    }
  }

  /** Checks the groups of a {@code scope} that {@link #checkRequest} permits, for any token. */
  public Permit checkGrouping(
      Context context, QueryEngine.Scope scope, Grouping grouping, Duration timeout) {
    Permit permit =
        new Permit(
            this,
            context,
            getDisclosure(context),
            null,
            scope,
            timeout,
            ClientConnection.of(context)::checkConnected);
    permit.grouping = grouping;
    permit.checkTags();
    permit.renew();
    return permit;
  }

  /**
   * Returns the permit for further counts at the cut of {@code result}. The check of an approximate
   * result may have lacked the dates of an absent site, so it is repeated. That of any other is
   * repeated only if the counts lack a site.
   */
  public Permit checkSubsets(
      Context context, Result result, QueryEngine.Scope scope, Duration timeout) {
    Runnable onIdle = ClientConnection.of(context)::checkConnected;
    Permit permit = new Permit(this, context, getDisclosure(context), null, scope, timeout, onIdle);
    if (!result.rows().exact() && scope.baskets().limitsBaskets()) {
      permit.renew();
    }
    return permit;
  }

  /**
   * Returns the values of {@code minDisclosedCount} at which an analyst may see the counts of
   * {@code scope} at {@code cut}, or none if the current one forbids them. It waits for the dates
   * of a slow site, because the outcome is stored.
   *
   * @param partialSites as in {@link io.bordermine.coordinator.Answer}
   * @param windowCut where the check reads the windows; null for the current ones
   */
  SettingRange findPermittedSettings(
      Context context,
      QueryEngine.Scope scope,
      Cut cut,
      Set<String> partialSites,
      QueryEngine.@Nullable AnsweredCut windowCut) {
    Permit permit = createAnalystPermit(context, scope);
    permit.windowCut = windowCut;
    long deadlineNanos = System.nanoTime() + SLOW_SITE_TIMEOUT.toNanos();
    while (!permit.coversCut(cut)) {
      if (!permit.lacksSlowSite() || System.nanoTime() - deadlineNanos > 0) {
        return SettingRange.NONE;
      }
    }
    return permit.selectWithheldSites(cut, partialSites).isEmpty()
        ? permit.findPermittedSettings()
        : SettingRange.NONE;
  }

  /** The setting 1 checks nothing, so its permit checks the lowest value that it can rise to. */
  Permit createAnalystPermit(Context context, QueryEngine.Scope scope) {
    return new Permit(
        this,
        context,
        new Disclosure(Math.max(2, getStrictestDisclosure(context).minDisclosedCount())),
        null,
        scope,
        QueryParameters.DEFAULT_TIMEOUT,
        ClientConnection.of(context)::checkConnected);
  }
}
