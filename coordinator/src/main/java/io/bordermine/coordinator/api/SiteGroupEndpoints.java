package io.bordermine.coordinator.api;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Validation;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/** Serves {@code /v1/site-groups}. */
record SiteGroupEndpoints(DocumentStore store, QueryEngine engine) {
  static final String PREFIX = "site-groups/";
  private static final int FORMAT_VERSION = 1;

  private record StoredGroup(int version, List<String> sites) {}

  /** A named set of sites, some of which may have been retired since. */
  record SiteGroup(String name, List<String> sites) {}

  Optional<SiteGroup> findGroup(String name) {
    return store.findDocument(PREFIX + name).map(SiteGroupEndpoints::decodeGroup);
  }

  List<SiteGroup> listGroups() {
    return store.listDocuments(PREFIX).stream().map(SiteGroupEndpoints::decodeGroup).toList();
  }

  static SiteGroup decodeGroup(DocumentStore.Document document) {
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

  void handleList(Context context) {
    Requests.rejectQueryParameters(context);
    context.json(Map.of("siteGroups", listGroups()));
  }

  void handleGet(Context context) {
    Requests.rejectQueryParameters(context);
    String name = Documents.readName(context);
    context.json(
        findGroup(name).orElseThrow(() -> Documents.createNotFoundError("site group", name)));
  }

  void handlePut(Context context) throws IOException, InterruptedException, ExecutionException {
    String name = Documents.readName(context);
    RequestParameters parameters = RequestParameters.readBody(context);
    List<String> sites = parameters.getStrings("sites").stream().distinct().sorted().toList();
    parameters.rejectUnknownNames();
    Validation.checkArgument(!sites.isEmpty(), "sites must name at least one site");
    ClientConnection connection = ClientConnection.of(context);
    checkMembers(connection, sites);
    connection.awaitResult(
        store.saveDocument(
            PREFIX + name, Documents.encodeContent(new StoredGroup(FORMAT_VERSION, sites))));
    context.json(new SiteGroup(name, sites));
  }

  void handleDelete(Context context) throws InterruptedException, ExecutionException {
    Documents.handleDelete(context, store, PREFIX);
  }
}
