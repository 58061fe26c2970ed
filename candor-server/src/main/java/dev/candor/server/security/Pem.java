package dev.candor.server.security;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads and writes certificates and private keys as PEM files. */
final class Pem {
  private static final Pattern CERTIFICATE_BLOCK =
      Pattern.compile("(?m)^-----BEGIN CERTIFICATE-----([A-Za-z0-9+/=\\s]+)-----END");

  private Pem() {}

  /** Returns the file's certificates, of which there is at least one. */
  static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Object object : readObjects(file)) {
      if (object instanceof X509CertificateHolder holder) {
        certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
      }
    }
    if (certificates.isEmpty()) {
      throw new IOException(file + " contains no PEM certificate");
    }
    return certificates;
  }

  /** Returns the certificates of the intact blocks of a file that may be invalid or unreadable. */
  static List<X509Certificate> readIntactCertificates(Path file) {
    return CERTIFICATE_BLOCK
        .matcher(CredentialFiles.readLeniently(file))
        .results()
        .flatMap(block -> parseCertificate(block.group(1)).stream())
        .toList();
  }

  private static Optional<X509Certificate> parseCertificate(String base64) {
    try {
      return Optional.of(
          new JcaX509CertificateConverter()
              .getCertificate(new X509CertificateHolder(Base64.getMimeDecoder().decode(base64))));
    } catch (IOException | CertificateException | RuntimeException _) {
      return Optional.empty();
    }
  }

  static PrivateKey readPrivateKey(Path file) throws IOException {
    for (Object object : readObjects(file)) {
      if (object instanceof PrivateKeyInfo info) {
        return new JcaPEMKeyConverter().getPrivateKey(info);
      }
      if (object instanceof PEMKeyPair pair) {
        return new JcaPEMKeyConverter().getPrivateKey(pair.getPrivateKeyInfo());
      }
    }
    throw new IOException(file + " contains no unencrypted PEM private key");
  }

  static void writeCertificate(Path file, X509CertificateHolder certificate) throws IOException {
    writeObject(file, new PemObject("CERTIFICATE", certificate.getEncoded()), "rw-r--r--");
  }

  static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    writeObject(file, new PemObject("PRIVATE KEY", key.getEncoded()), "rw-------");
  }

  private static List<Object> readObjects(Path file) throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new IOException(file + " does not exist or is not a readable file");
    }
    String text =
        new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
    List<Object> objects = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
        objects.add(object);
      }
    } catch (IOException | RuntimeException e) {
      throw new IOException(file + " is not valid PEM: " + e.getMessage(), e);
    }
    return objects;
  }

  /** Replaces {@code file} atomically, so that a reloading node never reads a part of it. */
  private static void writeObject(Path file, PemObject object, String permissions)
      throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(object);
    }
    Path temporaryFile =
        Files.createTempFile(
            Objects.requireNonNull(file.toAbsolutePath().getParent()),
            ".candor",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    Files.writeString(temporaryFile, text.toString(), StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
