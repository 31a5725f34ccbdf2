package io.bordermine.runtime.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * Presents the newest key of a node. An alias is an index, so that a handshake during a replacement
 * still gets a key and a certificate that match.
 */
final class ReplaceableKeyManager extends X509ExtendedKeyManager {
  private final List<CertifiedKey> keys = new CopyOnWriteArrayList<>();

  private record CertifiedKey(PrivateKey key, X509Certificate certificate) {}

  void replaceKey(PrivateKey key, X509Certificate certificate) {
    keys.add(new CertifiedKey(key, certificate));
  }

  X509Certificate getCertificate() {
    return keys.getLast().certificate();
  }

  String signSiteToken(Token claims) throws GeneralSecurityException {
    CertifiedKey newest = keys.getLast();
    return VerifiedToken.signSiteToken(claims, newest.key(), newest.certificate());
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[] {keys.get(Integer.parseInt(alias)).certificate()};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return keys.get(Integer.parseInt(alias)).key();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {getAlias()};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {getAlias()};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return getAlias();
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return getAlias();
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return getAlias();
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return getAlias();
  }

  private String getAlias() {
    return Integer.toString(keys.size() - 1);
  }
}
