package dev.candor.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryTest {
  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  private record Issued(KeyPair keys, X509CertificateHolder certificate) {}

  @TempDir Path directory;

  @Test
  void reportsAnIntermediateAndAnIssuerThatExpireBeforeTheLeaf() throws Exception {
    Issued unrelated = issue("CN=unrelated", 1, null);
    Issued root = issue("CN=root", 9, null);
    Issued intermediate = issue("CN=intermediate", 5, root);
    Issued leaf = issue("O=Candor,OU=edge,CN=leaf", 365, intermediate);
    Path chainFile = writeCertificates("chain.crt", leaf, intermediate);
    Path keyFile = directory.resolve("leaf.key");
    Pem.writePrivateKey(keyFile, leaf.keys.getPrivate());

    try (Credentials credentials =
            Credentials.load(chainFile, keyFile, writeCertificates("ca.crt", unrelated, root));
        HttpsCertificate https = HttpsCertificate.load(chainFile, keyFile)) {
      assertThat(credentials.getExpiry()).isEqualTo(now.plus(Duration.ofDays(5)));
      assertThat(credentials.getIssuerExpiry()).isEqualTo(now.plus(Duration.ofDays(9)));
      assertThat(https.getExpiry()).isEqualTo(now.plus(Duration.ofDays(5)));
    }
  }

  private Path writeCertificates(String name, Issued... certificates) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Issued issued : certificates) {
      Pem.writeCertificate(directory.resolve(name), issued.certificate);
      text.append(Files.readString(directory.resolve(name)));
    }
    return Files.writeString(directory.resolve(name), text);
  }

  private Issued issue(String name, int validDays, @Nullable Issued issuer) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Name subject = new X500Name(name);
    var builder =
        new JcaX509v3CertificateBuilder(
                issuer == null ? subject : issuer.certificate.getSubject(),
                BigInteger.valueOf(validDays),
                Date.from(now.minusSeconds(60)),
                Date.from(now.plus(Duration.ofDays(validDays))),
                subject,
                keys.getPublic())
            .addExtension(
                Extension.basicConstraints, true, new BasicConstraints(!name.contains("leaf")));
    KeyPair signer = issuer == null ? keys : issuer.keys;
    return new Issued(
        keys,
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate())));
  }
}
