package dev.candor.core.edge;

import dev.candor.core.node.Address;
import dev.candor.core.node.ForwardedMessage;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import java.util.Map;

/**
 * Also sends an origin's messages through another edge, while the direct path may be cut only
 * toward that origin. Both threads of an edge use it.
 */
final class ForwardingNetwork implements Network {
  private final Peer self;
  private final Network network;
  private volatile Map<Address, Address> forwardersByOrigin = Map.of();

  ForwardingNetwork(Peer self, Network network) {
    this.self = self;
    this.network = network;
  }

  void setForwarders(Map<Address, Address> forwardersByOrigin) {
    this.forwardersByOrigin = forwardersByOrigin;
  }

  @Override
  public void send(Address destination, Message message) {
    network.send(destination, message);
    Address forwarder = forwardersByOrigin.get(destination);
    // The answer to a probe shows that the direct path works again. An earlier release cannot skip
    // a forwarded route message.
    if (forwarder != null
        && message.protocol() != Protocol.REPAIR
        && message.protocol() != Protocol.ROUTES) {
      network.send(forwarder, new ForwardedMessage(self, destination, message));
    }
  }

  @Override
  public boolean isWritable(Address destination, Lane lane) {
    return network.isWritable(destination, lane);
  }

  @Override
  public boolean isBusy(Address destination) {
    return network.isBusy(destination);
  }

  @Override
  public boolean isRefusing(Address destination) {
    return network.isRefusing(destination);
  }

  @Override
  public boolean isAcknowledging(Address destination) {
    return network.isAcknowledging(destination);
  }
}
