package dev.candor.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** A certificate chain, leaf first, and the leaf's private key. */
record KeyMaterial(List<X509Certificate> chain, PrivateKey key) {
  /** Reads both files, and checks that they match and that the certificate is valid now. */
  static KeyMaterial read(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyMaterial material =
        new KeyMaterial(Pem.readCertificates(certificateFile), Pem.readPrivateKey(keyFile));
    Instant notBefore = material.getLeaf().getNotBefore().toInstant();
    Instant now = Instant.now();
    if (now.isBefore(notBefore) || now.isAfter(material.getExpiry())) {
      throw new IOException(
          certificateFile + " is valid only from " + notBefore + " to " + material.getExpiry());
    }
    if (!material.isKeyOfLeaf()) {
      throw new IOException(keyFile + " is not the private key of " + certificateFile);
    }
    return material;
  }

  X509Certificate getLeaf() {
    return chain.getFirst();
  }

  Instant getExpiry() {
    return readExpiry(getLeaf());
  }

  /** Returns when the leaf or one of its intermediate CAs expires. */
  Instant getChainExpiry() {
    return Collections.min(chain.stream().map(KeyMaterial::readExpiry).toList());
  }

  /** Returns when the last of the {@code trusted} CAs that issued a part of the chain expires. */
  Instant findIssuerExpiry(List<X509Certificate> trusted) {
    return trusted.stream()
        .filter(issuer -> chain.stream().anyMatch(certificate -> isSignedBy(certificate, issuer)))
        .map(KeyMaterial::readExpiry)
        .max(Comparator.naturalOrder())
        .orElseGet(this::getChainExpiry);
  }

  String getSignatureAlgorithm() {
    return switch (key.getAlgorithm()) {
      case "EC", "ECDSA" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> key.getAlgorithm();
    };
  }

  private static Instant readExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private boolean isKeyOfLeaf() throws GeneralSecurityException {
    Signature signature = Signature.getInstance(getSignatureAlgorithm());
    signature.initSign(key);
    byte[] signedBytes = signature.sign();
    try {
      signature.initVerify(getLeaf().getPublicKey());
      return signature.verify(signedBytes);
    } catch (GeneralSecurityException e) {
      // The keys differ in algorithm or size.
      return false;
    }
  }
}
