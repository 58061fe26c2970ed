package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.cache.MemoryBudget;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.http.ProblemException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchBudgetTest {
  private final BatchBudget budget = new BatchBudget(new MemoryBudget(6_500_000));

  @Test
  void linesCountUntilTheirBatchIsReleased() {
    BatchBudget.Reservation first = reserveBatch(300_000, 10_000);
    assertThatThrownBy(() -> reserveBatch(300_000, 10_000))
        .isInstanceOfSatisfying(
            ProblemException.class,
            e -> assertThat(e.getProblem().cause()).isEqualTo("overloaded"));

    first.release();

    assertThatNoException().isThrownBy(() -> reserveBatch(400_000, 20_000));
  }

  @Test
  void batchOfFewLinesMayExceedTheBudgetAlone() {
    reserveBatch(3_000_000, 10_000);

    assertThatThrownBy(() -> reserveBatch(30, 1)).isInstanceOf(ProblemException.class);
  }

  @Test
  void membersOfCollectionsCountWithTheirIndex() {
    BatchBudget.Reservation reservation = reserveBatch(100_000, 11_000);
    assertThatThrownBy(() -> reservation.setIndexBytes(11_000, 11_000_000))
        .isInstanceOfSatisfying(
            ProblemException.class, e -> assertThat(e.getProblem().status().code()).isEqualTo(413));

    reservation.setIndexBytes(11_000, 900_000);

    assertThatThrownBy(() -> reserveBatch(200_000, 1)).isInstanceOf(ProblemException.class);
  }

  @Test
  void batchOfFewMembersIsTooLargeOnlyIfTheirKeysAreLong() {
    var keys = new CollectionKeys(null);
    keys.setRoutes(
        ConfigLoader.parse(
                "routes: [{path: '/carts/{user}', access: public, collection: true}, {path: '/**', access: public}]")
            .routes());
    long shortBytes = keys.estimateIndexBytes(Collections.nCopies(10_000, "/carts/1/a"));
    long longBytes =
        keys.estimateIndexBytes(Collections.nCopies(10_000, "/carts/1/" + "a".repeat(900)));

    assertThat(keys.estimateIndexBytes(List.of("/other/1/a"))).isZero();
    assertThat(budget.canFit(10_000_000, 10_000, shortBytes)).isTrue();
    assertThat(budget.canFit(10_000_000, 10_000, longBytes)).isFalse();
  }

  private BatchBudget.Reservation reserveBatch(int bodyBytes, int lineCount) {
    BatchBudget.Reservation reservation = budget.reserveBody(bodyBytes);
    for (int count = 1; count <= lineCount; count++) {
      reservation.setLineCount(count);
    }
    return reservation;
  }
}
