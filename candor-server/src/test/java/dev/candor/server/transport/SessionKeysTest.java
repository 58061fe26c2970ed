package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.membership.MemberKey;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import org.junit.jupiter.api.Test;

class SessionKeysTest {
  private static final Peer READER = createPeer(1, 1);
  private static final Peer HOLDER = createPeer(2, 2);

  private final SessionKeys reader = new SessionKeys(READER);
  private final SessionKeys holder = new SessionKeys(HOLDER);
  private final SessionKeys.Derivation initiated = reader.initiateSession(HOLDER, holder.publicKey);

  @Test
  void bothSidesDeriveOneKeyForEachDirection() {
    SessionKeys.Derivation accepted = acceptSession(initiated);

    assertThat(accepted.local()).usingRecursiveComparison().isEqualTo(initiated.remote());
    assertThat(accepted.remote()).usingRecursiveComparison().isEqualTo(initiated.local());
    assertThat(initiated.local().key()).isNotEqualTo(initiated.remote().key());
  }

  @Test
  void noTwoSessionsShareAKey() {
    SessionKeys.Derivation next = reader.initiateSession(HOLDER, holder.publicKey);
    SessionKeys.Derivation reverse = holder.initiateSession(READER, reader.publicKey);

    assertThat(initiated.local().key())
        .isNotEqualTo(next.local().key())
        .isNotEqualTo(reverse.local().key())
        .isNotEqualTo(reverse.remote().key());
  }

  @Test
  void replayedAndOutdatedIntroductionsAreRefused() {
    SessionKeys.Derivation next = reader.initiateSession(HOLDER, holder.publicKey);

    assertThat(acceptSession(next)).isNotNull();
    assertThat(acceptSession(next)).isNull();
    assertThat(acceptSession(initiated)).isNull();
  }

  @Test
  void introductionWithAnotherKeyRunOrCounterIsRefusedAndChangesNothing() {
    SessionKeys.Derivation forged =
        new SessionKeys(READER).initiateSession(HOLDER, holder.publicKey);

    assertThat(acceptSession(forged)).isNull();
    assertThat(holder.acceptSession(createPeer(1, 3), reader.publicKey, 1, initiated.tag()))
        .isNull();
    assertThat(holder.acceptSession(READER, reader.publicKey, 9, initiated.tag())).isNull();
    assertThat(reader.acceptSession(HOLDER, holder.publicKey, 1, initiated.tag())).isNull();
    assertThat(acceptSession(initiated)).isNotNull();
  }

  @Test
  void keyOfSmallOrderYieldsNoSession() {
    assertThat(reader.initiateSession(HOLDER, new MemberKey(0, 0, 0, 0))).isNull();
  }

  private SessionKeys.Derivation acceptSession(SessionKeys.Derivation derivation) {
    return holder.acceptSession(READER, reader.publicKey, derivation.counter(), derivation.tag());
  }

  private static Peer createPeer(int port, long bootId) {
    return new Peer("edge-" + port, Role.EDGE, "region", new Address("host", port), bootId);
  }
}
