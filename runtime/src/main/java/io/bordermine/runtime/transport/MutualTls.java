package io.bordermine.runtime.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.bordermine.runtime.security.RevocationList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Authenticates a peer by its certificate, and exchanges revocation lists with it. */
final class MutualTls implements PeerSecurity {
  /** Offered by ALPN, which is readable before any cryptography. It affects only the order. */
  private static final String PRIORITY_PROTOCOL = "bordermine-priority";

  private final Credentials credentials;
  private final HandshakeThreads threads;
  private boolean priority;
  private final SSLEngine engine;
  private volatile NodeIdentity peer = new NodeIdentity("", Set.of());
  private BigInteger peerSerial = BigInteger.ZERO;
  private int peerRevocationHash;

  /** On the monotonic clock, so that a jump of the wall clock closes no connection. */
  private OptionalLong peerExpiryNanos = OptionalLong.empty();

  /** {@code remote} is the address to connect to, or null on the accepting side. */
  MutualTls(
      Credentials credentials,
      HandshakeThreads threads,
      ClockHints clockHints,
      @Nullable Address remote) {
    this.threads = threads;
    this.credentials = credentials;
    engine =
        remote == null
            ? credentials.getAcceptingSslContext().createSSLEngine()
            : credentials.getSslContext().createSSLEngine(remote.host(), remote.port());
    engine.setUseClientMode(remote != null);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    if (remote == null) {
      parameters.setNeedClientAuth(true);
      engine.setHandshakeApplicationProtocolSelector((_, protocols) -> {
        clockHints.recordProtocols(protocols);
        // Selects none.
        return "";
      });
    } else {
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      priority = remote.service().startsWith(TcpNetwork.PRIORITY_PREFIX);
      parameters.setApplicationProtocols(
          Stream.concat(
                  priority ? Stream.of(PRIORITY_PROTOCOL) : Stream.empty(),
                  ClockHints.createProtocol(credentials).stream())
              .toArray(String[]::new));
    }
    engine.setSSLParameters(parameters);
  }

  @Override
  public void installHandler(ChannelPipeline pipeline) {
    if (!engine.getUseClientMode()) {
      pipeline.addLast(new PriorityDetector());
    }
    var handler =
        new SslHandler(
            engine,
            task ->
                threads
                    .getExecutor(priority)
                    .execute(() -> {
                      if (pipeline.channel().isOpen()) {
                        task.run();
                      }
                    }));
    // The silence timeout of the connection also covers the handshake.
    handler.setHandshakeTimeoutMillis(0);
    pipeline.addLast(handler);
  }

  @Override
  public void identifyPeer(int revocationHash) throws IOException, GeneralSecurityException {
    var certificate = (X509Certificate) engine.getSession().getPeerCertificates()[0];
    peer = NodeIdentity.fromCertificate(certificate);
    peerSerial = certificate.getSerialNumber();
    peerRevocationHash = revocationHash;
    Duration validity = Duration.between(Instant.now(), certificate.getNotAfter().toInstant());
    peerExpiryNanos = OptionalLong.of(System.nanoTime() + TimeUnit.NANOSECONDS.convert(validity));
  }

  @Override
  public boolean isPeerExpired() {
    return peerExpiryNanos.isPresent() && System.nanoTime() - peerExpiryNanos.getAsLong() > 0;
  }

  @Override
  public boolean isPeerRevoked() {
    return credentials.getRevocations().contains(peerSerial);
  }

  @Override
  public int getRevocationHash() {
    return credentials.getRevocations().hash();
  }

  @Override
  public Optional<byte[]> takeNewerRevocations() {
    RevocationList list = credentials.getRevocations();
    if (list.hash() == peerRevocationHash) {
      return Optional.empty();
    }
    peerRevocationHash = list.hash();
    return Optional.of(list.formatPem().getBytes(UTF_8));
  }

  @Override
  public void receiveRevocations(byte[] encoded) throws GeneralSecurityException {
    peerRevocationHash = credentials.offerRevocations(encoded).hash();
  }

  @Override
  public boolean hasRole(String role) {
    return peer.role().equals(role);
  }

  @Override
  public boolean hostsSite(String site) {
    return peer.sites().contains(site);
  }

  /** Inspects the first segment, which holds the whole ClientHello of a node. */
  private final class PriorityDetector extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      priority =
          ByteBufUtil.indexOf(
                  Unpooled.wrappedBuffer(PRIORITY_PROTOCOL.getBytes(UTF_8)), (ByteBuf) message)
              >= 0;
      if (threads.hasCapacity(priority)) {
        context.pipeline().remove(this);
        context.fireChannelRead(message);
      } else {
        // The peer connects again after its backoff.
        ((ByteBuf) message).release();
        var _ = context.close();
      }
    }
  }
}
