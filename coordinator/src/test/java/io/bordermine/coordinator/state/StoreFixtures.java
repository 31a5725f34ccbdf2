package io.bordermine.coordinator.state;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.model.SiteNodes;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.Position;
import io.bordermine.protocol.wire.SiteAssignment;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sites, cuts and a listener for the tests of this package. */
final class StoreFixtures {
  private StoreFixtures() {}

  static CompletableFuture<DocumentStore.Document> saveCatalog(
      CoordinatorStore store, byte[] catalog) {
    return store.getDocuments().saveDocument(DocumentStore.CATALOG_NAME, catalog);
  }

  static byte[] getCatalog(CoordinatorStore store) {
    return store
        .getDocuments()
        .findDocument(DocumentStore.CATALOG_NAME)
        .map(document -> document.content().toByteArray())
        .orElse(new byte[0]);
  }

  static CompletableFuture<DocumentStore.Document> saveResult(
      CoordinatorStore store, String name, byte[] attachment) {
    return store
        .getDocuments()
        .saveDocument(name, new byte[1], new ByteArrayInputStream(attachment));
  }

  static CompletableFuture<byte[]> readResult(CoordinatorStore store, String name) {
    DocumentStore documents = store.getDocuments();
    return documents
        .openAttachment(documents.findDocument(name).orElseThrow())
        .thenCompose(input ->
            Tasks.supplyAsync(
                Runnable::run,
                () -> {
                  try (input) {
                    return input.readAllBytes();
                  }
                }));
  }

  static NodeEndpoint createEndpoint(String id) {
    return NodeEndpoint.newBuilder()
        .setId(id)
        .setHost(id)
        .setNodePort(1)
        .setUrl("http://" + id)
        .build();
  }

  static String getSiteId(int index) {
    return "site-" + index;
  }

  static SiteNodes createSite(String site) {
    return new SiteNodes(
        site,
        createEndpoint(site + "-primary"),
        createEndpoint(site + "-replica"),
        List.of(createEndpoint(site + "-spare")));
  }

  static List<SiteNodes> createSites(int count) {
    return IntStream.range(0, count).mapToObj(index -> createSite(getSiteId(index))).toList();
  }

  /** Returns the heartbeats of both copies of the first {@code siteCount} sites. */
  static List<CopyStatus> createEchoes(int siteCount, long leadershipId) {
    return IntStream.range(0, siteCount)
        .mapToObj(StoreFixtures::getSiteId)
        .flatMap(site ->
            Stream.of("-primary", "-replica")
                .map(role ->
                    CopyStatus.newBuilder()
                        .setSite(site)
                        .setNode(site + role)
                        .setCommitted(Position.getDefaultInstance())
                        .setLastLeadershipId(leadershipId)
                        .build()))
        .toList();
  }

  static long getLeadershipId(CoordinatorStore store) {
    return store
        .findAssignment(getSiteId(0))
        .filter(SiteAssignment::getRememberLeadership)
        .map(SiteAssignment::getLeadershipId)
        .orElse(0L);
  }

  /** Lets every member of {@code store} take writes, and store each mark at once. */
  static void attachSites(CoordinatorStore store) {
    Runnable report =
        () ->
            store
                .getState()
                .getMembership()
                .getSites()
                .forEach(site ->
                    store.reportSiteCopies(
                        site,
                        List.of(
                            CopyStatus.newBuilder()
                                .setSite(site)
                                .setPeerHasRecord(true)
                                .setLastChange(store.getState().getChanges().getLastChange())
                                .build())));
    store.setChangeListener(report);
    store.subscribe(
        Runnable::run,
        new ClusterStateStore.Listener() {
          @Override
          public void onLeading(ClusterStateStore.LeaderState state) {
            report.run();
          }

          @Override
          public void onFollowing() {}
        });
  }

  /** Returns a cut with the first {@code siteCount} sites at {@code sequence}. */
  static Cut createCut(int siteCount, long sequence) {
    SitePosition position =
        new SitePosition(sequence, sequence * 0x9E3779B97F4A7C15L, 500 * sequence, sequence);
    return new Cut(
        IntStream.range(0, siteCount)
            .boxed()
            .collect(Collectors.toMap(StoreFixtures::getSiteId, _ -> position)));
  }

  /** Keeps the state of the last {@code onLeading} event until leadership ends. */
  static final class RoleRecorder implements ClusterStateStore.Listener {
    private volatile Optional<ClusterStateStore.LeaderState> state = Optional.empty();

    RoleRecorder(CoordinatorStore store) {
      store.subscribe(Runnable::run, this);
    }

    Optional<ClusterStateStore.LeaderState> findState() {
      return state;
    }

    @Override
    public void onLeading(ClusterStateStore.LeaderState state) {
      this.state = Optional.of(state);
    }

    @Override
    public void onFollowing() {
      state = Optional.empty();
    }
  }
}
