package io.bordermine.coordinator.api.documents;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Serves {@code /v1/site-groups}.
 *
 * @param writeLock makes a change atomic with the check of its {@code expectedSites}
 */
public record SiteGroupEndpoints(DocumentStore store, QueryEngine engine, Lock writeLock) {
  public static final String PREFIX = DocumentStore.SITE_GROUP_PREFIX;
  private static final int FORMAT_VERSION = 1;

  private record StoredGroup(int version, List<String> sites) {}

  /** A named set of sites, some of which may have been retired since. */
  record SiteGroup(String name, List<String> sites) {}

  public SiteGroupEndpoints(DocumentStore store, QueryEngine engine) {
    this(store, engine, new ReentrantLock());
  }

  Optional<SiteGroup> findGroup(String name) {
    return store.findDocument(PREFIX + name).map(SiteGroupEndpoints::decodeGroup);
  }

  List<SiteGroup> listGroups() {
    return store.listDocuments(PREFIX).stream().map(SiteGroupEndpoints::decodeGroup).toList();
  }

  public static SiteGroup decodeGroup(DocumentStore.Document document) {
    return new SiteGroup(
        document.name().substring(PREFIX.length()),
        Documents.decodeContent(document, StoredGroup.class, StoredGroup::version, FORMAT_VERSION)
            .sites());
  }

  /** Fails unless all {@code expectedSites} are members. */
  void checkMembers(ClientConnection connection, List<String> expectedSites)
      throws InterruptedException, ExecutionException {
    Set<String> members =
        Set.copyOf(connection.awaitResult(engine.getStatus()).membership().getSites());
    for (String site : expectedSites) {
      if (!members.contains(site)) {
        throw Validation.createError(
            "sites names site '%.100s', which is not a member".formatted(site));
      }
    }
  }

  public void handleList(Context context) {
    Requests.rejectQueryParameters(context);
    context.json(Map.of("siteGroups", listGroups()));
  }

  public void handleGet(Context context) {
    Requests.rejectQueryParameters(context);
    String name = Documents.readName(context);
    context.json(
        findGroup(name).orElseThrow(() -> Documents.createNotFoundError("site group", name)));
  }

  public void handlePut(Context context)
      throws IOException, InterruptedException, ExecutionException {
    String name = Documents.readName(context);
    RequestParameters parameters = RequestParameters.readBody(context);
    List<String> sites = parameters.getStrings("sites").stream().distinct().sorted().toList();
    Optional<Set<String>> expectedSites = readExpectedSites(parameters);
    parameters.rejectUnknownNames();
    Validation.checkArgument(!sites.isEmpty(), "sites must name at least one site");
    checkMembers(ClientConnection.of(context), sites);
    byte[] content = Documents.encodeContent(new StoredGroup(FORMAT_VERSION, sites));
    changeGroup(name, expectedSites, sites, () -> store.saveDocument(PREFIX + name, content));
    context.json(new SiteGroup(name, sites));
  }

  public void handleDelete(Context context)
      throws IOException, InterruptedException, ExecutionException {
    Requests.rejectQueryParameters(context);
    String name = Documents.readName(context);
    Optional<Set<String>> expectedSites = Optional.empty();
    if (context.contentLength() > 0 || context.header("Transfer-Encoding") != null) {
      RequestParameters parameters = RequestParameters.readBody(context);
      expectedSites = readExpectedSites(parameters);
      parameters.rejectUnknownNames();
    }
    boolean existed =
        changeGroup(name, expectedSites, List.of(), () -> store.deleteDocument(PREFIX + name));
    context.json(Map.of("deleted", existed));
  }

  private static Optional<Set<String>> readExpectedSites(RequestParameters parameters) {
    return parameters
        .findField("expectedSites")
        .map(_ -> Set.copyOf(parameters.getStrings("expectedSites")));
  }

  /**
   * Returns whether the group existed. A group that already has {@code newSites} passes the check,
   * so that a client can repeat a request whose reply was lost.
   */
  private boolean changeGroup(
      String name,
      Optional<Set<String>> expectedSites,
      List<String> newSites,
      Supplier<CompletableFuture<?>> change)
      throws InterruptedException, ExecutionException {
    writeLock.lockInterruptibly();
    try {
      List<String> sites = findGroup(name).map(SiteGroup::sites).orElse(List.of());
      if (expectedSites.isPresent()
          && !expectedSites.get().equals(Set.copyOf(sites))
          && !newSites.equals(sites)) {
        throw new BordermineException(
            ErrorCode.PRECONDITION_FAILED,
            "the sites of site group '%s' differ from expectedSites".formatted(name));
      }
      // The lock is held until the change completes, even if the client disconnects.
      change.get().get();
      return !sites.isEmpty();
    } finally {
      writeLock.unlock();
    }
  }
}
