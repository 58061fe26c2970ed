package dev.candor.server.transport;

import dev.candor.core.membership.MemberKey;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.KDF;
import javax.crypto.KeyAgreement;
import javax.crypto.spec.HKDFParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * One X25519 key pair of an edge, and the sessions that it yields with the keys of other members.
 *
 * <p>A session is HKDF-SHA256 of the shared secret, both runs and keys in the order of their roles,
 * and the initiator's counter. Each side uses a counter only above the last one of that peer key,
 * and remembers it as long as this key pair exists. So no session is created twice, which would
 * repeat nonces and accept replayed packets.
 */
final class SessionKeys {
  static final int TAG_BYTES = 16;

  private static final String ALGORITHM = "X25519";
  private static final int KEY_BYTES = 32;
  private static final int OFFER_BYTES = Integer.BYTES + SessionOffer.KEY_BYTES;

  /** {@code tag} proves to the responder that the initiator has the shared secret. */
  record Derivation(long counter, byte[] tag, SessionOffer local, SessionOffer remote) {}

  private static final class Agreement {
    /** Null if the peer's key is invalid. */
    final byte @Nullable [] secret;

    long initiatedCounter;
    long acceptedCounter;

    Agreement(byte @Nullable [] secret) {
      this.secret = secret;
    }
  }

  final MemberKey publicKey;

  private final Peer self;
  private final KeyPair keyPair;
  private final Map<MemberKey, Agreement> agreements = new HashMap<>();

  SessionKeys(Peer self) {
    this.self = self;
    try {
      keyPair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK does not support " + ALGORITHM, e);
    }
    byte[] encoded = keyPair.getPublic().getEncoded();
    publicKey = MemberKey.decode(new WireReader(encoded, encoded.length - KEY_BYTES, KEY_BYTES));
  }

  int getPeerKeyCount() {
    return agreements.size();
  }

  /** Returns a new session with {@code peer}, or null if {@code peerKey} is invalid. */
  @Nullable Derivation initiateSession(Peer peer, MemberKey peerKey) {
    Agreement agreement = getAgreement(peerKey);
    return deriveSession(agreement, peer, peerKey, ++agreement.initiatedCounter, true);
  }

  /** Returns the session that {@code peer} has initiated; null if forged, replayed or outdated. */
  @Nullable Derivation acceptSession(Peer peer, MemberKey peerKey, long counter, byte[] tag) {
    Agreement agreement = getAgreement(peerKey);
    Derivation derivation =
        counter > agreement.acceptedCounter
            ? deriveSession(agreement, peer, peerKey, counter, false)
            : null;
    if (derivation == null || !MessageDigest.isEqual(derivation.tag, tag)) {
      return null;
    }
    agreement.acceptedCounter = counter;
    return derivation;
  }

  private @Nullable Derivation deriveSession(
      Agreement agreement, Peer peer, MemberKey peerKey, long counter, boolean isInitiator) {
    if (agreement.secret == null) {
      return null;
    }
    WireWriter info = new WireWriter();
    info.writeString("candor session");
    (isInitiator ? self : peer).encode(info);
    (isInitiator ? publicKey : peerKey).encode(info);
    (isInitiator ? peer : self).encode(info);
    (isInitiator ? peerKey : publicKey).encode(info);
    info.writeLong(counter);
    WireReader output;
    try {
      output =
          new WireReader(
              KDF.getInstance("HKDF-SHA256")
                  .deriveData(
                      HKDFParameterSpec.ofExtract()
                          .addIKM(agreement.secret)
                          .thenExpand(info.toByteArray(), TAG_BYTES + 2 * OFFER_BYTES)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK does not support HKDF-SHA256", e);
    }
    byte[] tag = output.readRawBytes(TAG_BYTES);
    SessionOffer initiator = SessionOffer.decode(output).forFlow(0);
    SessionOffer responder = SessionOffer.decode(output).forFlow(0);
    return isInitiator
        ? new Derivation(counter, tag, initiator, responder)
        : new Derivation(counter, tag, responder, initiator);
  }

  /** The secret is kept, so forged packets cause at most one key agreement for each member. */
  private Agreement getAgreement(MemberKey peerKey) {
    return agreements.computeIfAbsent(peerKey, _ -> new Agreement(computeSecret(peerKey)));
  }

  private byte @Nullable [] computeSecret(MemberKey peerKey) {
    byte[] ownEncoding = keyPair.getPublic().getEncoded();
    byte[] prefix = Arrays.copyOf(ownEncoding, ownEncoding.length - KEY_BYTES);
    WireWriter encoding = new WireWriter();
    encoding.writeRawBytes(prefix, 0, prefix.length);
    peerKey.encode(encoding);
    try {
      KeyAgreement agreement = KeyAgreement.getInstance(ALGORITHM);
      agreement.init(keyPair.getPrivate());
      agreement.doPhase(
          KeyFactory.getInstance(ALGORITHM)
              .generatePublic(new X509EncodedKeySpec(encoding.toByteArray())),
          true);
      return agreement.generateSecret();
    } catch (InvalidKeyException _) {
      // The key is a point of small order, whose secret would be public.
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK does not support " + ALGORITHM, e);
    }
  }
}
