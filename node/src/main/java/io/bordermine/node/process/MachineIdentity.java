package io.bordermine.node.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Identifies whose {@link SharedMemory} a process uses, across reboots. */
final class MachineIdentity {
  private MachineIdentity() {}

  /** Returns a hash of the machine id, the host name and the user, or 0 if one is unknown. */
  static long readMachineId() {
    try {
      Path file = MemberIdentity.MACHINE_ID_FILE;
      String stored = Files.exists(file) ? Files.readString(file) : "";
      // The logs have ids from the file, so it precedes the variable.
      String machineId =
          stored.isBlank() ? System.getenv().getOrDefault(MemberIdentity.VARIABLE, "") : stored;
      String identity =
          machineId
              + Files.readString(Path.of("/proc/sys/kernel/hostname"))
              + System.getProperty("user.name");
      return machineId.isBlank()
          ? 0
          : UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8))
              .getLeastSignificantBits();
    } catch (IOException _) {
      return 0;
    }
  }
}
