package io.bordermine.runtime.transport;

import io.bordermine.runtime.Release;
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
 * @param minVersion the sender's cluster version
 * @param processId empty unless the sender is a coordinator or an aggregator
 */
record Hello(
    String clusterId,
    String service,
    int revocationHash,
    int minVersion,
    Release release,
    String processId) {
  /** The peers have no protocol version in common. */
  static final class VersionException extends ProtocolException {
    VersionException(String peerVersions, int ownMinVersion) {
      super(
          "protocol version is %s, expected %s; follow the upgrade order in CHANGELOG.md"
              .formatted(peerVersions, formatRange(ownMinVersion, Release.CURRENT.version())));
    }
  }

  ByteBuf encode() throws IOException {
    var output = new ByteBufOutputStream(Unpooled.buffer());
    output.writeShort(minVersion);
    output.writeUTF(clusterId);
    output.writeUTF(service);
    output.writeInt(revocationHash);
    output.writeUTF(release.name());
    output.writeShort(release.version());
    output.writeUTF(processId);
    return output.buffer();
  }

  /** Ignores trailing bytes, so that a later version can add fields. */
  static Hello decode(ByteBuf payload, String expectedClusterId) throws IOException {
    var input = new ByteBufInputStream(payload);
    int minVersion = input.readUnsignedShort();
    if (minVersion < Release.FIRST_VERSION) {
      throw new VersionException(
          "%1$d (release 0.%1$d.0)".formatted(minVersion), Release.MIN_VERSION);
    }
    var hello =
        new Hello(
            input.readUTF(),
            input.readUTF(),
            input.readInt(),
            minVersion,
            new Release(input.readUTF(), input.readUnsignedShort()),
            input.readUTF());
    if (!hello.clusterId.equals(expectedClusterId)) {
      throw new ProtocolException(
          "clusterId is %s, expected %s".formatted(hello.clusterId, expectedClusterId));
    }
    return hello;
  }

  /** Returns the highest version that both this node and the sender speak. */
  int selectVersion(int ownMinVersion) throws VersionException {
    int version = Math.min(release.version(), Release.CURRENT.version());
    if (version < Math.max(minVersion, ownMinVersion)) {
      throw new VersionException(
          "%s (release %.20s)"
              .formatted(formatRange(minVersion, release.version()), release.name()),
          ownMinVersion);
    }
    return version;
  }

  private static String formatRange(int min, int max) {
    return min == max ? String.valueOf(min) : min + " to " + max;
  }
}
