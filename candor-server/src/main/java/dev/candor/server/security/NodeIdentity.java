package dev.candor.server.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.candor.core.node.Role;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * What a node certificate entitles its holder to.
 *
 * @param role the subject's organizational unit, {@code origin} or {@code edge}
 * @param hosts the normalized DNS names and IP addresses among the subject alternative names
 */
public record NodeIdentity(Role role, List<String> hosts) {
  /** Parsing takes a lock of the whole JVM, for which the mesh threads of its edges would queue. */
  private static final Cache<ByteBuffer, NodeIdentity> IDENTITIES_BY_ENCODING =
      Caffeine.newBuilder().maximumSize(256).build();

  public static NodeIdentity fromCertificate(X509Certificate certificate)
      throws CertificateException {
    ByteBuffer encoding = ByteBuffer.wrap(certificate.getEncoded());
    NodeIdentity identity = IDENTITIES_BY_ENCODING.getIfPresent(encoding);
    if (identity == null) {
      identity = parseCertificate(certificate);
      IDENTITIES_BY_ENCODING.put(encoding, identity);
    }
    return identity;
  }

  private static NodeIdentity parseCertificate(X509Certificate certificate)
      throws CertificateException {
    List<String> hosts = new ArrayList<>();
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names != null) {
      for (List<?> name : names) {
        int type = (Integer) name.getFirst();
        if (type == GeneralName.dNSName || type == GeneralName.iPAddress) {
          hosts.add(normalizeHost((String) name.get(1)));
        }
      }
    }
    return new NodeIdentity(
        parseRole(certificate.getSubjectX500Principal().getName()), List.copyOf(hosts));
  }

  /** Returns whether the certificate names exactly this host; wildcards match nothing. */
  public boolean hasHost(String host) {
    return hosts.contains(normalizeHost(host));
  }

  private static Role parseRole(String subject) throws CertificateException {
    List<Object> units = new ArrayList<>();
    try {
      new LdapName(subject)
          .getRdns().stream()
              .filter(rdn -> rdn.getType().equalsIgnoreCase("OU"))
              .forEach(rdn -> units.add(rdn.getValue()));
    } catch (InvalidNameException e) {
      throw new CertificateException("invalid certificate subject " + subject, e);
    }
    List<Role> roles =
        Stream.of(Role.values()).filter(role -> units.contains(role.getLabel())).toList();
    if (roles.size() != 1) {
      throw new CertificateException(
          "certificate subject " + subject + " needs exactly one of OU=origin and OU=edge");
    }
    return roles.getFirst();
  }

  private static String normalizeHost(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null ? host.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
  }
}
