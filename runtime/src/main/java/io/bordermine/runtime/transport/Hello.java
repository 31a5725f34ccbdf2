package io.bordermine.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ProtocolException;

/**
 * The first frame in each direction. Peers use the highest protocol version that both speak.
 *
 * @param revocationHash the hash code of the serial numbers that the sender has as revoked
 * @param minVersion the sender's lowest protocol version
 * @param maxVersion the sender's highest one
 */
record Hello(String clusterId, String service, int revocationHash, int minVersion, int maxVersion) {
  static final int MIN_VERSION = 5;
  static final int MAX_VERSION = 5;

  /** Earlier versions name no range, and each is that of release 0.VERSION.0. */
  private static final int FIRST_VERSION_WITH_RANGE = 5;

  /** The peers have no protocol version in common. */
  static final class VersionException extends ProtocolException {
    VersionException(String peerVersions) {
      super(
          "protocol version is %s, expected %s; follow the upgrade order in CHANGELOG.md"
              .formatted(peerVersions, formatRange(MIN_VERSION, MAX_VERSION)));
    }
  }

  Hello(String clusterId, String service, int revocationHash) {
    this(clusterId, service, revocationHash, MIN_VERSION, MAX_VERSION);
  }

  ByteBuf encode() throws IOException {
    var output = new ByteBufOutputStream(Unpooled.buffer());
    output.writeShort(minVersion);
    output.writeUTF(clusterId);
    output.writeUTF(service);
    output.writeInt(revocationHash);
    output.writeShort(maxVersion);
    return output.buffer();
  }

  /** Ignores trailing bytes, so that a later version can add fields. */
  static Hello decode(ByteBuf payload, String expectedClusterId) throws IOException {
    var input = new ByteBufInputStream(payload);
    int minVersion = input.readUnsignedShort();
    if (minVersion < FIRST_VERSION_WITH_RANGE) {
      throw new VersionException("%1$d (release 0.%1$d.0)".formatted(minVersion));
    }
    var hello =
        new Hello(
            input.readUTF(),
            input.readUTF(),
            input.readInt(),
            minVersion,
            input.readUnsignedShort());
    if (!hello.clusterId.equals(expectedClusterId)) {
      throw new ProtocolException(
          "clusterId is %s, expected %s".formatted(hello.clusterId, expectedClusterId));
    }
    return hello;
  }

  /** Returns the highest version that both this node and the sender speak. */
  int selectVersion() throws VersionException {
    int version = Math.min(maxVersion, MAX_VERSION);
    if (version < Math.max(minVersion, MIN_VERSION)) {
      throw new VersionException(formatRange(minVersion, maxVersion));
    }
    return version;
  }

  private static String formatRange(int min, int max) {
    return min == max ? String.valueOf(min) : min + " to " + max;
  }
}
