package io.bordermine.workload.replay;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.RequestBody;
import io.bordermine.core.BordermineException;
import io.bordermine.workload.generator.Chain;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A run that stops the leader needs a worker on each coordinator's machine. */
class RemoteFaultsTest {
  private static final Scenario SCENARIO =
      TargetWorkloadTest.createScenario(Scenario.Workload.FAILOVER);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final InetSocketAddress address;
  private final URI url;
  private final BordermineClient client;

  RemoteFaultsTest() throws IOException {
    try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      address = new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
    }
    url = URI.create("http://127.0.0.1:" + address.getPort());
    client = new BordermineClient(new ClientSettings(List.of(url), Map.of(), null, null, TIMEOUT));
  }

  private record CoordinatorMachine(String id) implements ProcessControl {
    @Override
    public List<String> listProcesses(String site) {
      return List.of();
    }

    @Override
    public List<String> listLocalCoordinators() {
      return List.of(id);
    }

    @Override
    public void killProcesses(Collection<String> processIds) {}

    @Override
    public void startProcesses(Collection<String> processIds) {}

    @Override
    public void pauseProcesses(Collection<String> processIds, Duration duration, boolean kill) {}
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  private RemoteSites startLoadedRun(Duration timeout) throws IOException {
    var run = new RemoteSites(SCENARIO, List.of("coordinator-0"), address, 0, timeout);
    List<String> sites =
        IntStream.range(0, SCENARIO.siteCount()).mapToObj(Chain::formatSiteId).toList();
    RequestBody body = new RequestBody("application/zstd", Exchange.encodeDocument(sites));
    client.callCoordinator(
        new ApiRequest("PUT", Exchange.LOADED_PATH, body), InputStream::readAllBytes);
    return run;
  }

  @Test
  void aRunDoesNotStartWithoutTheCoordinatorsWorker() throws IOException {
    try (RemoteSites run = startLoadedRun(Duration.ofMillis(100))) {
      String message = assertThrows(BordermineException.class, run::loadHistory).getMessage();
      assertTrue(String.valueOf(message).contains("coordinator-0"), message);
    }
  }

  @Test
  void aWorkerWithoutSitesSkipsARunThatHasEnded() throws Exception {
    try (var worker = new SiteWorker(url, TIMEOUT)) {
      CompletableFuture<Void> working;
      try (RemoteSites ended = startLoadedRun(TIMEOUT)) {
        ended.startStreaming(System.nanoTime() + TIMEOUT.toNanos());
        ended.repairFaults();
        working =
            Tasks.startTask(
                () -> worker.runSites(client, List.of(), new CoordinatorMachine("coordinator-0")));
        Thread.sleep(1000);
        assertFalse(working.isDone());
      }
      try (RemoteSites next = startLoadedRun(TIMEOUT)) {
        next.loadHistory();
        next.startStreaming(System.nanoTime() + TIMEOUT.toNanos());
        next.repairFaults();
        working.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      }
    }
  }
}
