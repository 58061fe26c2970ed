package dev.candor.core.origin;

/** An immutable view of a store. */
public interface StoreSnapshot extends StoreView, AutoCloseable {
  /**
   * Returns the memory that the store's writes have taken since it was opened, through this
   * snapshot. An open snapshot keeps the writes around it in memory, also after their flush.
   */
  default long getWrittenBytes() {
    return 0;
  }

  /** Releases the snapshot without blocking. */
  @Override
  void close();
}
