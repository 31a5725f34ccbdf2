package io.bordermine.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ProtocolException;

/**
 * The first frame in each direction.
 *
 * @param revocationHash the hash code of the serial numbers that the sender has as revoked
 */
record Hello(String clusterId, String service, int revocationHash) {
  static final int PROTOCOL_VERSION = 4;

  /** The peer runs another release. */
  static final class VersionException extends ProtocolException {
    VersionException(String message) {
      super(message);
    }
  }

  ByteBuf encode() throws IOException {
    var output = new ByteBufOutputStream(Unpooled.buffer());
    output.writeShort(PROTOCOL_VERSION);
    output.writeUTF(clusterId);
    output.writeUTF(service);
    output.writeInt(revocationHash);
    return output.buffer();
  }

  static Hello decode(ByteBuf payload, String expectedClusterId) throws IOException {
    var input = new ByteBufInputStream(payload);
    int version = input.readUnsignedShort();
    if (version != PROTOCOL_VERSION) {
      throw new VersionException(
          "protocol version is %d%s, expected %d; upgrade all nodes to the same release"
              .formatted(
                  version,
                  version < PROTOCOL_VERSION ? " (release 0." + version + ".0)" : "",
                  PROTOCOL_VERSION));
    }
    var hello = new Hello(input.readUTF(), input.readUTF(), input.readInt());
    if (!hello.clusterId.equals(expectedClusterId)) {
      throw new ProtocolException(
          "clusterId is %s, expected %s".formatted(hello.clusterId, expectedClusterId));
    }
    return hello;
  }
}
