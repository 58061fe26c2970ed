package dev.candor.server.security;

import dev.candor.client.TrustStores;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.X509TrustManager;

/** Accepts the certificates of {@code authorities}, unless a key of their chain is revoked. */
final class PeerTrustManager implements X509TrustManager {
  final List<X509Certificate> authorities;
  final List<X509Certificate> revoked;
  private final X509TrustManager delegate;

  PeerTrustManager(List<X509Certificate> authorities, List<X509Certificate> revoked)
      throws IOException, GeneralSecurityException {
    this.authorities = authorities;
    this.revoked = revoked;
    delegate = TrustStores.createTrustManager(authorities);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
    delegate.checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
    delegate.checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }

  private void checkChain(X509Certificate[] chain) throws CertificateException {
    // Without an authority, the delegate would throw an unchecked exception.
    if (authorities.isEmpty()) {
      throw new CertificateException(
          "no CA is trusted until security.ca_file and revoked_file are valid");
    }
    for (X509Certificate certificate : chain) {
      if (revoked.stream()
          .anyMatch(other -> other.getPublicKey().equals(certificate.getPublicKey()))) {
        throw new CertificateException(
            "the key of " + certificate.getSubjectX500Principal() + " is in security.revoked_file");
      }
    }
  }
}
