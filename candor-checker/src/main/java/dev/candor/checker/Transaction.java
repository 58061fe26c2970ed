package dev.candor.checker;

import java.util.List;
import java.util.Objects;

/**
 * A committed transaction, with the database's own result for the rows and collections that it may
 * have changed. Unlike those of a {@link Write}, these bodies may repeat.
 *
 * @param database any name; each key belongs to one database
 * @param sequence its position in the database's commit order; the lowest is the initial state
 * @param invokedNanos an instant before COMMIT was sent
 * @param completedNanos an instant after COMMIT returned
 * @param items without versions
 */
public record Transaction(
    String database, long sequence, long invokedNanos, long completedNanos, List<Item> items)
    implements Event {
  public Transaction {
    Objects.requireNonNull(database, "database is missing");
    EventValidation.requireOrdered(invokedNanos, completedNanos);
  }
}
