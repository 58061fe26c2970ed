package dev.candor.server.status;

import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.wire.Message;
import java.util.function.LongFunction;

/** An origin answers with its own state and its {@link RegionDirectory}. */
public final class OriginStatusSource implements StatusSource {
  private final RegionDirectory directory = new RegionDirectory();
  private final LongFunction<NodeReport> ownReport;

  public OriginStatusSource(LongFunction<NodeReport> ownReport) {
    this.ownReport = ownReport;
  }

  @Override
  public void observeMessage(Peer sender, Message message, long nowNanos) {
    if (sender.role() == Role.EDGE) {
      directory.recordMessage(sender, nowNanos);
      if (message instanceof StatusMessage.Departure) {
        directory.recordDeparture(sender, nowNanos);
      } else if (message instanceof StatusMessage.RegionSize size) {
        directory.recordSize(sender.region(), size.edgeCount());
      }
    }
  }

  @Override
  public NodeSummary createSummary(boolean includesOrigins, long nowNanos) {
    return NodeSummary.createForOrigin(
        ownReport.apply(nowNanos),
        directory.listContacts(nowNanos),
        directory.listDepartures(nowNanos));
  }
}
