package io.bordermine.coordinator.api;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.administration.BackupEndpoints;
import io.bordermine.coordinator.api.administration.ConsoleEndpoints;
import io.bordermine.coordinator.api.administration.StatusEndpoint;
import io.bordermine.coordinator.api.administration.UpgradeApi;
import io.bordermine.coordinator.api.admission.RequestMemory;
import io.bordermine.coordinator.api.admission.ResourceLimit;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.disclosure.AuditLog;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy;
import io.bordermine.coordinator.api.documents.CatalogEndpoints;
import io.bordermine.coordinator.api.documents.ScopeResolver;
import io.bordermine.coordinator.api.documents.SiteGroupEndpoints;
import io.bordermine.coordinator.api.endpoints.ApiServices;
import io.bordermine.coordinator.api.endpoints.ComparisonEndpoint;
import io.bordermine.coordinator.api.endpoints.CountEndpoint;
import io.bordermine.coordinator.api.endpoints.PendingAnswers;
import io.bordermine.coordinator.api.endpoints.QueryEndpoint;
import io.bordermine.coordinator.api.endpoints.ResultEndpoints;
import io.bordermine.coordinator.api.endpoints.SavedResultEndpoints;
import io.bordermine.coordinator.api.endpoints.SavedResults;
import io.bordermine.coordinator.api.endpoints.SubstitutesEndpoint;
import io.bordermine.coordinator.api.endpoints.WatchEndpoint;
import io.bordermine.coordinator.api.http.DocumentRouter;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.server.Access;
import io.bordermine.server.Routes;
import io.javalin.http.Handler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The analysts' endpoints on one coordinator. */
public final class QueryApi implements AutoCloseable {
  private static final long RECLAIM_INTERVAL_MILLIS = 250;
  private static final Duration CATALOG_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final QueryEngine engine;
  private final DocumentStore documents;
  private final LeaderRouter router;
  private final DocumentRouter documentRouter;
  private final Limits limits;
  private final MeterRegistry metrics;
  private final Path dataDirectory;
  private final AuditLog audit;
  private final ResultStore results;
  private final ResultWorkspace workspace;
  private final ResourceLimit requestMemory;
  private final PendingAnswers pendingAnswers;
  private final MemoryAccount.Budget cacheMemory;
  private @Nullable SettingsService settings;
  private Supplier<List<String>> warningSource = List::of;
  private Supplier<List<UpgradeApi.NodeRelease>> processSource = List::of;
  private Function<String, Optional<String>> nodeProblemSource = _ -> Optional.empty();
  private final ScheduledExecutorService reclaimer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("result-reclaimer").daemon().factory());

  /**
   * Limits beyond which requests are refused.
   *
   * @param maxConcurrentRequests applies to each endpoint separately
   * @param resultMemoryBytes for retained results, outside the heap
   * @param workingMemoryBytes for replies that are being computed or sent; the parameters of
   *     requests take another quarter of it
   * @param minDisclosedCount the lowest count that an analyst token is shown
   */
  public record Limits(
      int maxConcurrentRequests,
      long resultMemoryBytes,
      long workingMemoryBytes,
      Duration resultRetention,
      int minDisclosedCount) {
    public static final int DEFAULT_MIN_DISCLOSED_COUNT = 5;

    /** Returns limits that leave about two thirds of the heap to the engine. */
    public static Limits createDefault() {
      long heapBytes = Runtime.getRuntime().maxMemory();
      return new Limits(
          256, heapBytes / 4, heapBytes / 4, Duration.ofSeconds(60), DEFAULT_MIN_DISCLOSED_COUNT);
    }

    public Limits withMinDisclosedCount(int count) {
      return new Limits(
          maxConcurrentRequests, resultMemoryBytes, workingMemoryBytes, resultRetention, count);
    }
  }

  /** {@code dataDirectory} receives the audit log, and results that do not fit in memory. */
  public QueryApi(
      QueryEngine engine,
      DocumentStore documents,
      LeaderRouter router,
      Path dataDirectory,
      Limits limits,
      MeterRegistry metrics)
      throws IOException {
    this.engine = engine;
    this.documents = documents;
    this.router = router;
    documentRouter = new DocumentRouter(router, documents);
    this.limits = limits;
    this.metrics = metrics;
    this.dataDirectory = dataDirectory;
    audit = new AuditLog(dataDirectory.resolve("audit.log"));
    MemoryAccount account = engine.getMemoryAccount();
    results =
        new ResultStore(
            dataDirectory.resolve("results"),
            limits.resultMemoryBytes(),
            limits.resultRetention(),
            account);
    workspace = new ResultWorkspace(limits.workingMemoryBytes(), account);
    pendingAnswers = new PendingAnswers(account.createBudget(limits.workingMemoryBytes() / 2));
    cacheMemory = account.createBudget(limits.workingMemoryBytes());
    requestMemory =
        new ResourceLimit(limits.workingMemoryBytes() / 4, "bytes for running requests", account);
    metrics.gauge("bordermine.reserved.heap.bytes", account, MemoryAccount::getTotalBytes);
    metrics.gauge("bordermine.result.memory.bytes", results, ResultStore::getResidentBytes);
    var _ =
        reclaimer.scheduleWithFixedDelay(
            this::reclaimMemory, 0, RECLAIM_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void reclaimMemory() {
    results.reclaimMemory();
    cacheMemory.setUsedBytes(results.getHeapBytes() + workspace.getCachedBytes());
  }

  /** Sets what the status reports beside the engine's state. Must precede the registration. */
  public void setWarningSource(Supplier<List<String>> source) {
    warningSource = source;
  }

  /** Sets the coordinators and aggregators that the status lists. Must precede the registration. */
  public void setProcessSource(Supplier<List<UpgradeApi.NodeRelease>> source) {
    processSource = source;
  }

  /** Sets why a node, given its id, cannot connect. Must precede the registration. */
  public void setNodeProblemSource(Function<String, Optional<String>> source) {
    nodeProblemSource = source;
  }

  public AuditLog getAuditLog() {
    return audit;
  }

  /** Replaces the limits' constant {@code minDisclosedCount}. Must precede the registration. */
  public void setSettings(SettingsService newSettings) {
    settings = newSettings;
  }

  public void registerRoutes(Routes routes) {
    var disclosure = new DisclosurePolicy(engine, limits.minDisclosedCount(), settings);
    var scopes =
        new ScopeResolver(
            documents,
            new CatalogEndpoints(documents),
            new SiteGroupEndpoints(documents, engine),
            disclosure::checkItemView);
    Tasks.repeatTask(
        reclaimer, "decode the catalog", CATALOG_CHECK_INTERVAL, scopes.catalogs()::prepareCatalog);
    var services =
        new ApiServices(engine, results, workspace, pendingAnswers, disclosure, scopes, audit);
    var query = new QueryEndpoint(services, router.localId(), metrics);
    var watch = new WatchEndpoint(services);
    var counts = new CountEndpoint(services);
    var comparisons = new ComparisonEndpoint(services, router.localId());
    var substitutes = new SubstitutesEndpoint(services, router.localId());
    var status =
        new StatusEndpoint(
            engine, router, disclosure, warningSource, processSource, nodeProblemSource);
    var console = new ConsoleEndpoints(router);

    addAuditedRoute(routes, "/v1/queries", "queries", query::handleQuery);
    addAuditedRoute(routes, "/v1/watch", "watches", watch::handleWatch);
    addAuditedRoute(routes, "/v1/counts", "count requests", counts::handleCounts);
    addAuditedRoute(routes, "/v1/trends", "trends", counts::handleTrend);
    addAuditedRoute(routes, "/v1/comparisons", "comparisons", comparisons::handleComparison);
    addAuditedRoute(
        routes, "/v1/substitutes", "substitute searches", substitutes::handleSubstitutes);
    routes.get("/", Access.PUBLIC, console::handlePage);
    routes.get("/console/{file}", Access.PUBLIC, console::handleFile);
    routes.get("/v1/status", Access.ANALYST, router.requireLeader(status::handleStatus));
    registerResultRoutes(routes, services);
    registerCatalogRoutes(routes, scopes.catalogs());
    registerSiteGroupRoutes(routes, scopes.groups());
  }

  private void addAuditedRoute(Routes routes, String path, String description, Handler handler) {
    routes.post(
        path,
        Access.ANALYST,
        audit.recordRefusals(documentRouter.requireLeader(limitConcurrency(description, handler))));
  }

  private void registerResultRoutes(Routes routes, ApiServices services) {
    var savedResults = new SavedResults(documents, results);
    var stored = new ResultEndpoints(services, savedResults, router);
    String path = "/v1/saved-results/{name}";
    Handler itemsets = limitConcurrency("downloads", stored::handleItemsets);
    Handler rules = limitConcurrency("rule requests", stored::handleRules);
    routes.get("/v1/results/{resultId}", Access.ANALYST, stored.requireOwner(itemsets));
    routes.post("/v1/results/{resultId}", Access.ANALYST, stored.requireOwner(itemsets));
    routes.get("/v1/results/{resultId}/rules", Access.ANALYST, stored.requireOwner(rules));
    routes.post("/v1/results/{resultId}/rules", Access.ANALYST, stored.requireOwner(rules));
    routes.get(
        path + "/itemsets",
        Access.ANALYST,
        documentRouter.requireCurrentLeader(stored.resolveSavedName(itemsets)));
    routes.get(
        path + "/rules",
        Access.ANALYST,
        documentRouter.requireCurrentLeader(stored.resolveSavedName(rules)));
    Handler substitutes =
        stored.requireOwner(limitConcurrency("substitute downloads", stored::handleSubstitutes));
    routes.get("/v1/results/{resultId}/substitutes", Access.ANALYST, substitutes);
    routes.post("/v1/results/{resultId}/substitutes", Access.ANALYST, substitutes);
    var saved = new SavedResultEndpoints(services, savedResults);
    routes.get(
        "/v1/saved-results",
        Access.ANALYST,
        documentRouter.requireCurrentLeader(limitConcurrency("listings", saved::handleList)));
    routes.get(
        path,
        Access.ANALYST,
        documentRouter.requireCurrentLeader(limitConcurrency("descriptions", saved::handleGet)));
    routes.put(
        path,
        Access.ANALYST,
        documentRouter.requireCurrentLeader(limitConcurrency("saves", saved::handlePut)));
    routes.delete(
        path,
        Access.ANALYST,
        documentRouter.requireCurrentLeader(limitConcurrency("deletions", saved::handleDelete)));
    registerBackupRoutes(routes, saved);
  }

  private void registerBackupRoutes(Routes routes, SavedResultEndpoints saved) {
    var backup = new BackupEndpoints(documents, saved, dataDirectory);
    routes.get(
        "/v1/backup",
        Access.ADMINISTRATOR,
        documentRouter.requireCurrentLeader(backup::handleList));
    routes.get(
        "/v1/backup/document",
        Access.ADMINISTRATOR,
        documentRouter.requireCurrentLeader(backup::handleGet));
    routes.put(
        "/v1/backup/document",
        Access.ADMINISTRATOR,
        documentRouter.requireCurrentLeader(backup::handlePut));
  }

  private void registerSiteGroupRoutes(Routes routes, SiteGroupEndpoints groups) {
    String path = "/v1/site-groups/{name}";
    routes.get(
        "/v1/site-groups", Access.ANALYST, documentRouter.requireCurrentLeader(groups::handleList));
    routes.get(path, Access.ANALYST, documentRouter.requireCurrentLeader(groups::handleGet));
    routes.put(
        path,
        Access.ADMINISTRATOR,
        documentRouter.requireCurrentLeader(
            limitConcurrency("site group changes", groups::handlePut)));
    routes.delete(
        path, Access.ADMINISTRATOR, documentRouter.requireCurrentLeader(groups::handleDelete));
  }

  private void registerCatalogRoutes(Routes routes, CatalogEndpoints catalog) {
    routes.get(
        "/v1/catalog/levels",
        Access.ANALYST,
        documentRouter.requireCurrentLeader(catalog::handleLevels));
    routes.get(
        "/v1/catalog/search",
        Access.ANALYST,
        documentRouter.requireCurrentLeader(
            limitConcurrency("catalog searches", catalog::handleSearch)));
    routes.get(
        "/v1/catalog",
        Access.ANALYST_OR_CATALOG,
        documentRouter.requireCurrentLeader(
            limitConcurrency("catalog downloads", catalog::handleGet)));
    routes.put(
        "/v1/catalog",
        Access.CATALOG,
        documentRouter.requireCurrentLeader(
            new ResourceLimit(1, "concurrent catalog upload").limitHandler(catalog::handlePut)));
  }

  private Handler limitConcurrency(String description, Handler handler) {
    return new ResourceLimit(limits.maxConcurrentRequests(), "concurrent " + description)
        .limitHandler(RequestMemory.limitHandler(requestMemory, handler));
  }

  @Override
  public void close() {
    reclaimer.close();
    results.close();
  }
}
