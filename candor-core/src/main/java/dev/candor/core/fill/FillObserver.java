package dev.candor.core.fill;

import dev.candor.client.Version;

/** Receives one call for each version that an origin sends to a region. */
public interface FillObserver {
  /** The {@code result} label of {@code candor_origin_fills_total}, in lower case. */
  enum Result {
    VALUE,
    PUSHED,
    NOT_MODIFIED,
    ABSENT
  }

  /** The {@code event} label of {@code candor_origin_value_log_events_total}, in lower case. */
  enum LogEvent {
    /** The slot got a new owner. */
    GRANT,
    /** A request for a key was discarded unread, because its generation or cursor is outdated. */
    DISCARDED_REQUEST,
    /** An edge without the grant requested a key, because the owner is gone for it. */
    SPLIT_REQUEST,
    /** A value was not pushed, because the budget was spent or the owner was silent. */
    SKIPPED_PUSH
  }

  void onFill(String region, String key, Version version, Result result, FillReason reason);

  default void onLogEvents(String region, LogEvent event, int count) {}

  /** Returns an observer that also passes each fill to {@code next}. */
  default FillObserver andThen(FillObserver next) {
    FillObserver first = this;
    return new FillObserver() {
      @Override
      public void onFill(
          String region, String key, Version version, Result result, FillReason reason) {
        first.onFill(region, key, version, result, reason);
        next.onFill(region, key, version, result, reason);
      }

      @Override
      public void onLogEvents(String region, LogEvent event, int count) {
        first.onLogEvents(region, event, count);
      }
    };
  }
}
