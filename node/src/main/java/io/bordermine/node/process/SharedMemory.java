package io.bordermine.node.process;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/** Files in the machine's memory, which outlive a process but not a reboot. */
final class SharedMemory implements Disk {
  private static final Path ROOT = Path.of("/dev/shm");

  private final Path directory;
  private final Disk files;

  SharedMemory(Path directory) throws IOException {
    this.directory = directory;
    createPrivateDirectory();
    files = new FileDisk(directory);
  }

  /** Opens the private directory that belongs to {@code identity}; empty if there can be none. */
  static Optional<Disk> openDirectory(String identity) {
    Path directory =
        ROOT.resolve(
            "bordermine-" + UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)));
    try {
      if (!Files.getFileStore(ROOT).type().equals("tmpfs")) {
        throw new IOException(ROOT + " is not a tmpfs");
      }
      return Optional.of(new SharedMemory(directory));
    } catch (IOException e) {
      LoggerFactory.getLogger(SharedMemory.class).warn("No shared memory: {}", e.toString());
      return Optional.empty();
    }
  }

  /** Runs before each use, because systemd-logind deletes a user's shared memory at a logout. */
  private void createPrivateDirectory() throws IOException {
    var permissions = PosixFilePermissions.fromString("rwx------");
    if (!Files.exists(directory)) {
      Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(permissions));
    }
    var attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!attributes.permissions().equals(permissions)
        || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException(directory + " is accessible to another user");
    }
  }

  @Override
  public File open(String name) throws IOException {
    createPrivateDirectory();
    return files.open(name);
  }

  @Override
  public List<String> listFiles() throws IOException {
    createPrivateDirectory();
    return files.listFiles();
  }

  @Override
  public void delete(String name) throws IOException {
    files.delete(name);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    files.rename(source, target);
  }

  @Override
  public void syncDirectory() throws IOException {
    // A tmpfs has nothing to sync.
  }
}
