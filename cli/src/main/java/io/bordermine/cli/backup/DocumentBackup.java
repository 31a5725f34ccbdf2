package io.bordermine.cli.backup;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.coordinator.api.administration.DocumentArchive;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.runtime.system.PartialDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A directory with the coordinators' settings, and a file for each of their documents. */
record DocumentBackup(BordermineClient client, Path directory) {
  private static final int FORMAT_VERSION = 2;
  private static final String SETTINGS_PATH = "/v1/settings";
  private static final String MANIFEST_FILE = "documents.json";
  private static final String DOCUMENT_PATH = "/v1/backup/document";

  /** The document with index N is in the file {@code N.zip}. Format 1 has no settings. */
  private record Manifest(int formatVersion, List<String> documents, @Nullable Settings settings) {}

  private record Settings(int windowDays, String timeZone, int minDisclosedCount) {
    Settings(JsonNode reply) {
      this(
          reply.path("windowDays").asInt(),
          reply.path("timeZone").asString(),
          reply.path("minDisclosedCount").asInt());
    }
  }

  /** Returns the names of the documents. The directory appears only when all are verified. */
  List<String> writeBackup() throws IOException {
    Validation.checkArgument(!Files.exists(directory), directory + " already exists");
    Manifest listed = readManifest();
    try (var partial = new PartialDirectory(directory)) {
      Path temporary = partial.getPath();
      List<String> names = new ArrayList<>();
      for (String name : listed.documents()) {
        if (downloadDocument(name, resolveFile(temporary, names.size()))) {
          names.add(name);
        }
      }
      if (names.size() < listed.documents().size()) {
        // Fails if the missing documents were lost with a disk, and not deleted.
        var _ = readManifest();
      }
      StrictJson.writeFile(
          temporary.resolve(MANIFEST_FILE), new Manifest(FORMAT_VERSION, names, listed.settings()));
      partial.moveToTarget();
      return names;
    }
  }

  /** The settings wait until a loss would be known, and the listing then refuses one. */
  private Manifest readManifest() {
    var settings = new Settings(client.callCoordinator(ApiRequest.createGet(SETTINGS_PATH)));
    JsonNode names = client.callCoordinator(ApiRequest.createGet("/v1/backup")).path("documents");
    return new Manifest(
        FORMAT_VERSION, names.valueStream().map(JsonNode::asString).toList(), settings);
  }

  /** Returns false if the document has been deleted since it was listed. */
  private boolean downloadDocument(String name, Path file) throws IOException {
    try {
      client.callCoordinator(
          ApiRequest.createGet(DOCUMENT_PATH, Map.of("name", name)),
          body -> Files.copy(body, file, StandardCopyOption.REPLACE_EXISTING));
    } catch (BordermineException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        Files.deleteIfExists(file);
        return false;
      }
      throw e;
    }
    verifyFile(file, name);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    return true;
  }

  /**
   * Verifies every file, and then uploads them. Returns for each name whether the cluster now has
   * the backup's document, and not a different one that it kept.
   */
  Map<String, Boolean> restoreBackup(boolean replace) throws IOException {
    Validation.checkArgument(
        Files.exists(directory.resolve(MANIFEST_FILE)),
        "%s is no backup of the coordinators: it lacks %s".formatted(directory, MANIFEST_FILE));
    Manifest manifest = StrictJson.readFile(directory.resolve(MANIFEST_FILE), Manifest.class);
    Validation.checkRange("formatVersion", manifest.formatVersion(), 1, FORMAT_VERSION);
    List<String> names = manifest.documents();
    for (int index = 0; index < names.size(); index++) {
      verifyFile(resolveFile(directory, index), names.get(index));
    }
    Map<String, Boolean> restoredByName = new LinkedHashMap<>();
    // First, so that no saved result is shown under a lower minDisclosedCount.
    if (manifest.settings() != null) {
      restoredByName.put("settings", restoreSettings(manifest.settings(), replace));
    }
    for (int index = 0; index < names.size(); index++) {
      var body =
          new RequestBody("application/zip", Files.readAllBytes(resolveFile(directory, index)));
      JsonNode reply =
          client.callCoordinator(
              new ApiRequest("PUT", DOCUMENT_PATH + "?replace=" + replace, body));
      restoredByName.put(names.get(index), reply.path("restored").asBoolean());
    }
    return restoredByName;
  }

  /** Returns false if it has kept other values that an administrator has set. */
  private boolean restoreSettings(Settings settings, boolean replace) {
    JsonNode current = client.callCoordinator(ApiRequest.createGet(SETTINGS_PATH));
    if (new Settings(current).equals(settings)) {
      return true;
    }
    if (current.path("version").asLong() > 1 && !replace) {
      return false;
    }
    client.callCoordinator(
        new ApiRequest(
            "POST",
            SETTINGS_PATH,
            RequestBody.ofJson(
                Map.of(
                    "windowDays",
                    settings.windowDays(),
                    "timeZone",
                    settings.timeZone(),
                    "minDisclosedCount",
                    settings.minDisclosedCount()))));
    return true;
  }

  /** Returns a summary such as "the catalog, 2 site groups and 5 saved results". */
  static String describeDocuments(Collection<String> names) {
    return "%s, %d site groups and %d saved results"
        .formatted(
            names.contains("catalog") ? "the catalog" : "no catalog",
            names.stream().filter(name -> name.startsWith("site-groups/")).count(),
            names.stream().filter(name -> name.startsWith("saved-results/")).count());
  }

  private static void verifyFile(Path file, String expectedName) throws IOException {
    Validation.checkArgument(
        Files.exists(file), "%s, the file of %s, is missing".formatted(file, expectedName));
    String name = DocumentArchive.verifyArchive(file);
    Validation.checkArgument(
        name.equals(expectedName), "%s holds %s, expected %s".formatted(file, name, expectedName));
  }

  private static Path resolveFile(Path directory, int index) {
    return directory.resolve(index + ".zip");
  }
}
