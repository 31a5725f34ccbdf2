package io.bordermine.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Derives the id by which the nodes of a site know a process. It depends on nothing in the data
 * directory, which may be old or empty, and on no host name. The directory's lock keeps two
 * processes from having one id.
 */
final class MemberIdentity {
  static final String VARIABLE = "BORDERMINE_MACHINE_ID";
  static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");

  /** The content of that file in a systemd image that has not completed its first boot. */
  private static final String UNINITIALIZED = "uninitialized";

  private MemberIdentity() {}

  /**
   * Returns the id of the site process in {@code dataDirectory}, or throws without a machine id.
   */
  static long readMemberId(ClusterConfiguration cluster, Path clusterFile, Path dataDirectory)
      throws IOException {
    Path root = clusterFile.normalize().resolveSibling("");
    Path directory = dataDirectory.normalize();
    Optional<Path> relative = findRelativePath(root, directory);
    // Without TLS, all processes share one machine, and their common directory may move.
    return cluster.caFile() == null
        ? computeMemberId("", relative.orElse(directory))
        : computeMemberId(
            readMachineId(System.getenv(VARIABLE), MACHINE_ID_FILE),
            relative.map(root.toRealPath()::resolve).orElse(directory));
  }

  /** Either path may lead through a symbolic link to {@code root}. */
  private static Optional<Path> findRelativePath(Path root, Path directory) throws IOException {
    for (Path parent = directory.getParent(); parent != null; parent = parent.getParent()) {
      if (Files.exists(parent) && Files.isSameFile(parent, root)) {
        return Optional.of(parent.relativize(directory));
      }
    }
    return Optional.empty();
  }

  static String readMachineId(@Nullable String variableValue, Path file) throws IOException {
    String id =
        (variableValue != null ? variableValue : Files.exists(file) ? Files.readString(file) : "")
            .strip();
    Validation.checkArgument(
        !id.isEmpty() && !id.equals(UNINITIALIZED),
        ("%s has no machine id. Run systemd-machine-id-setup, or set %s to a value that is unique"
                + " to this machine and never changes")
            .formatted(variableValue != null ? VARIABLE : file, VARIABLE));
    return id;
  }

  /** Sites store the result, so it must not change between releases. It is never 0. */
  static long computeMemberId(String machineId, Path dataDirectory) {
    return UUID.nameUUIDFromBytes((machineId + "\n" + dataDirectory).getBytes(UTF_8))
        .getLeastSignificantBits();
  }
}
