package io.bordermine.cli.cluster;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.runtime.security.CertificateAuthority;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Revokes the credentials of whatever leaves the host list. The authority's list drops them when
 * their holder returns, so a mistaken host list has no effect if it is corrected before a bundle is
 * copied. A node never drops an entry that it has received.
 */
final class AutomaticRevocations {
  private static final String FILE_NAME = "automatic-revocations.json";
  private static final int FORMAT_VERSION = 1;

  private final CertificateAuthority authority;
  private final Path file;
  private final Map<String, String> holdersBySerial = new TreeMap<>();

  /**
   * {@code name} is that of its credentials. {@code host} is empty for a site's token. The file has
   * its text.
   */
  record Holder(String name, String host) {
    @Override
    public String toString() {
      return host.isEmpty() ? "token " + name : name + " on " + host;
    }
  }

  record Content(int formatVersion, Map<String, String> holdersBySerial) {
    Content {
      Validation.checkRange("formatVersion", formatVersion, 1, FORMAT_VERSION);
    }
  }

  AutomaticRevocations(CertificateAuthority authority, Path authorityDirectory) {
    this.authority = authority;
    file = authorityDirectory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      holdersBySerial.putAll(StrictJson.readFile(file, Content.class).holdersBySerial);
    }
  }

  /**
   * Revokes all credentials with the names of {@code departed}. Call it before issuing new ones.
   */
  void revokeHolders(Collection<Holder> departed) throws IOException, GeneralSecurityException {
    Set<BigInteger> revoked = authority.readRevocations().serials();
    List<BigInteger> serials = new ArrayList<>();
    for (CertificateAuthority.Issued issued : authority.listIssued()) {
      for (Holder holder : departed) {
        if (holder.name.equals(issued.name()) && !revoked.contains(issued.serial())) {
          serials.add(issued.serial());
          holdersBySerial.put(issued.serial().toString(16), holder.toString());
        }
      }
    }
    if (!serials.isEmpty()) {
      writeFile();
      authority.revokeSerials(serials);
    }
  }

  /** Undoes the revocations of those of {@code listed} that had left, and returns them. */
  List<String> restoreHolders(Set<Holder> listed) throws IOException, GeneralSecurityException {
    Map<String, String> returned = new TreeMap<>(holdersBySerial);
    returned.values().retainAll(listed.stream().map(Holder::toString).toList());
    List<BigInteger> serials =
        returned.keySet().stream().map(serial -> new BigInteger(serial, 16)).toList();
    if (!serials.isEmpty()) {
      authority.restoreSerials(serials);
      forgetSerials(serials);
    }
    return returned.values().stream().distinct().toList();
  }

  /** Ensures that no return undoes the revocation of {@code serials}. */
  void forgetSerials(Collection<BigInteger> serials) throws IOException {
    if (holdersBySerial
        .keySet()
        .removeAll(serials.stream().map(serial -> serial.toString(16)).toList())) {
      writeFile();
    }
  }

  private void writeFile() throws IOException {
    if (holdersBySerial.isEmpty()) {
      Files.delete(file);
    } else {
      StrictJson.writeFile(file, new Content(FORMAT_VERSION, holdersBySerial));
    }
  }
}
