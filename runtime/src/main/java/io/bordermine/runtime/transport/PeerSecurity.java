package io.bordermine.runtime.transport;

import io.bordermine.runtime.Connection;
import io.netty.channel.ChannelPipeline;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Optional;

/** Authenticates the peer of one connection. The defaults apply without credentials. */
interface PeerSecurity extends Connection.Peer {
  PeerSecurity PLAINTEXT = new PeerSecurity() {};

  default void installHandler(ChannelPipeline pipeline) {}

  /** Called when the peer's {@link Hello} arrives. */
  default void identifyPeer(int revocationHash) throws IOException, GeneralSecurityException {}

  default boolean isPeerRevoked() {
    return false;
  }

  default boolean isPeerExpired() {
    return false;
  }

  default int getRevocationHash() {
    return 0;
  }

  /** Returns the encoded revocation list, once, if the peer has a different one. */
  default Optional<byte[]> takeNewerRevocations() {
    return Optional.empty();
  }

  default void receiveRevocations(byte[] encoded) throws GeneralSecurityException {}

  @Override
  default boolean hasRole(String role) {
    return true;
  }

  @Override
  default boolean hostsSite(String site) {
    return true;
  }
}
