package io.bordermine.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Follows {@code POST /v1/watch} across disconnections and coordinator failures. */
public final class ItemsetWatch {
  private final BordermineClient client;
  private final Map<String, Object> fields;
  private final Consumer<JsonNode> onLine;

  /** The {@code items} arrays of the frequent itemsets; null before the first snapshot. */
  private @Nullable Set<JsonNode> frequent;

  /** The sites that the watch waits for, which only heartbeats name. */
  private List<JsonNode> awaitedSites = List.of();

  private SetState setState = new SetState(List.of(), false, 0);

  /** What the last {@code snapshot} or {@code change} says about the whole set. */
  private record SetState(
      List<JsonNode> unreachableSites, boolean converged, long unlistedUpperBound) {}

  /**
   * Creates a watch.
   *
   * @param onLine receives at most one {@code snapshot} line, the non-empty {@code change} lines,
   *     each line that changes the set's exactness or {@code unreachableSites}, and each line that
   *     starts or ends a wait for sites
   */
  public ItemsetWatch(BordermineClient client, Map<String, ?> fields, Consumer<JsonNode> onLine) {
    this.client = client;
    this.fields = new HashMap<>(fields);
    this.onLine = onLine;
  }

  /** Ends only with an exception, such as one from {@code onLine}. */
  public void followChanges() {
    try {
      while (true) {
        client.callCoordinator(
            new ApiRequest("POST", "/v1/watch", RequestBody.ofJson(fields)), this::readStream);
      }
    } catch (ListenerException e) {
      throw e.failure;
    }
  }

  /** Keeps the listener's own API errors from being retried as those of the stream. */
  private static final class ListenerException extends RuntimeException {
    final RuntimeException failure;

    ListenerException(RuntimeException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  private void notifyListener(JsonNode line) {
    try {
      onLine.accept(line);
    } catch (RuntimeException e) {
      throw new ListenerException(e);
    }
  }

  /**
   * Returns normally if the stream made progress before it ended, which resets the retry timeout.
   */
  private int readStream(InputStream body) throws IOException {
    JsonLineReader reader = new JsonLineReader(body);
    int lineCount = 0;
    try {
      for (JsonNode line = reader.readLine(); line != null; line = reader.readLine()) {
        lineCount++;
        if (line.has("resumeToken")) {
          applyLine((ObjectNode) line);
        } else if (updateAwaitedSites(listAwaitedSites(line))) {
          notifyListener(line);
        }
      }
      throw new EOFException("the watch stream ended");
    } catch (IOException | ApiException e) {
      if (lineCount == 0 || (e instanceof ApiException error && !error.isTransient())) {
        throw e;
      }
      return lineCount;
    }
  }

  private void applyLine(ObjectNode line) {
    fields.put("resumeToken", line.path("resumeToken").asString());
    boolean snapshot = line.path("status").asString().equals("snapshot");
    boolean firstSnapshot = snapshot && frequent == null;
    if (snapshot && frequent != null) {
      convertToChange(line, frequent);
    }
    frequent = firstSnapshot ? new LinkedHashSet<>() : frequent;
    if (frequent != null) {
      frequent.addAll(line.path("added").findValues("items"));
      line.path("removed").findValues("items").forEach(frequent::remove);
    }
    SetState previousState = setState;
    setState =
        new SetState(
            listUnreachableSites(line),
            line.has("converged"),
            line.path("unlistedUpperBound").asLong(0));
    if (updateAwaitedSites(List.of())
        || !setState.equals(previousState)
        || firstSnapshot
        || !line.path("added").isEmpty()
        || !line.path("removed").isEmpty()) {
      notifyListener(line);
    }
  }

  private boolean updateAwaitedSites(List<JsonNode> sites) {
    List<JsonNode> previous = awaitedSites;
    awaitedSites = sites;
    return !sites.equals(previous);
  }

  /** A heartbeat names either unreachable or late sites. */
  private static List<JsonNode> listAwaitedSites(JsonNode heartbeat) {
    return heartbeat.has("laggingSites")
        ? List.of(heartbeat.get("laggingSites"))
        : listUnreachableSites(heartbeat);
  }

  private static List<JsonNode> listUnreachableSites(JsonNode line) {
    return line.path("unreachableSites").valueStream().toList();
  }

  private static void convertToChange(ObjectNode snapshot, Set<JsonNode> previous) {
    JsonNode current = snapshot.path("added");
    Set<JsonNode> removedItemsets = new LinkedHashSet<>(previous);
    ArrayNode added = snapshot.put("status", "change").putArray("added");
    for (JsonNode itemset : current) {
      if (!removedItemsets.remove(itemset.path("items"))) {
        added.add(itemset);
      }
    }
    ArrayNode removed = snapshot.putArray("removed");
    removedItemsets.forEach(items -> removed.addObject().set("items", items));
  }
}
