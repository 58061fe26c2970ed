package dev.candor.server.origin;

import dev.candor.core.origin.Change;

/** A single-key write, or one line of a batch. */
record ConditionalChange(Change change, KeyCondition condition) {
  ConditionalChange(Change change) {
    this(change, KeyCondition.NONE);
  }

  String getKey() {
    return change.key();
  }
}
