package io.bordermine.coordinator.api.documents;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemView;
import io.bordermine.core.plan.PlanScope;
import io.javalin.http.Context;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;

/**
 * Translates the scopes of requests into those of the engine.
 *
 * @param itemViewCheck throws if the client may not use the view
 */
public record ScopeResolver(
    DocumentStore documents,
    CatalogEndpoints catalogs,
    SiteGroupEndpoints groups,
    BiConsumer<Context, ItemView> itemViewCheck) {
  public ResolvedScope readScope(Context context, RequestParameters parameters, String name)
      throws InterruptedException, ExecutionException {
    ScopeRequest request = ScopeRequest.readField(parameters, name);
    itemViewCheck.accept(context, request.toItemView());
    return resolveScope(ClientConnection.of(context), request);
  }

  public ResolvedScope resolveScope(ClientConnection connection, ScopeRequest request)
      throws InterruptedException, ExecutionException {
    long lossNoticeChangeCount = documents.getLossNoticeChangeCount();
    CatalogEndpoints.VersionedCatalog catalog = catalogs.getCatalog();

    List<String> namedSites = Objects.requireNonNullElse(request.sites(), List.of());
    Set<String> sites = new HashSet<>(namedSites);
    Optional<SiteGroupEndpoints.SiteGroup> group = findGroup(request);
    if (request.siteGroup() != null) {
      sites = new HashSet<>(group.orElseThrow(() -> createGroupError(request)).sites());
      if (!namedSites.isEmpty()) {
        groups.checkMembers(connection, namedSites);
        sites.retainAll(Set.copyOf(namedSites));
      }
      // The engine would take an empty set for the whole chain.
      Validation.checkArgument(
          !sites.isEmpty(),
          "the scope has no site, because no site of siteGroup '%s' is in sites"
              .formatted(request.siteGroup()));
    }
    PlanScope baskets = catalog.items().createScope(request.toPredicate(), request.toItemView());
    return new ResolvedScope(
        request,
        new QueryEngine.Scope(
            Collections.unmodifiableSet(sites), baskets, group.isPresent() && namedSites.isEmpty()),
        catalog.items().selectView(request.toItemView()),
        catalog.version(),
        group,
        lossNoticeChangeCount);
  }

  /**
   * Returns whether a document that {@code scope} was resolved from has changed. The engine follows
   * the membership itself.
   */
  public boolean isOutdated(ResolvedScope scope) {
    return catalogs.getCatalog().version() != scope.catalogVersion()
        || !findGroup(scope.request()).equals(scope.group());
  }

  /**
   * Throws if a document of {@code scope} has since been replaced by what may be the repeat of a
   * lost change. Call it after the engine's answer, which checks only the current documents.
   */
  public void checkNoRepeatedChange(ResolvedScope scope) {
    if ((LossNotice.findWarning(documents).isPresent()
            || documents.getLossNoticeChangeCount() != scope.lossNoticeChangeCount())
        && isOutdated(scope)) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "the coordinators have started from empty or old disks, and the catalog or the site group"
              + " that this request read from them has since changed; repeat the request");
    }
  }

  private Optional<SiteGroupEndpoints.SiteGroup> findGroup(ScopeRequest request) {
    return Optional.ofNullable(request.siteGroup()).flatMap(groups::findGroup);
  }

  private BordermineException createGroupError(ScopeRequest request) {
    List<String> names =
        groups.listGroups().stream().map(SiteGroupEndpoints.SiteGroup::name).toList();
    return Validation.createError(
        "siteGroup is '%.100s', but %.1000s"
            .formatted(
                request.siteGroup(),
                names.isEmpty() ? "there are no site groups" : "the site groups are " + names));
  }
}
