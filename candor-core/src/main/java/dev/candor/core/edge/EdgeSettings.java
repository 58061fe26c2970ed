package dev.candor.core.edge;

import dev.candor.core.broadcast.BroadcastSettings;

/** The tunables of an edge's protocol. */
public record EdgeSettings(BroadcastSettings broadcast) {
  public static final EdgeSettings DEFAULT = new EdgeSettings(BroadcastSettings.DEFAULT);
}
