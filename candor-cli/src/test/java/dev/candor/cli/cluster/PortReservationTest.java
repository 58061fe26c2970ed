package dev.candor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PortReservationTest {
  @Test
  void excludesOtherLaunchersWhileNoNodeListens() throws IOException {
    try (PortReservation ports = PortReservation.reserve(3)) {
      assertThat(PortReservation.tryReserve(ports.getMeshPort(2), 1)).isNull();
      try (ServerSocket node =
          new ServerSocket(
              ports.getMeshPort(2) + Ports.HTTP_OFFSET,
              1,
              InetAddress.ofLiteral(PortReservation.HOST))) {
        assertThat(node.getLocalPort()).isLessThan(32_768);
      }
    }
  }

  /** The kernel gives an outgoing connection no port that a socket has bound. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void ephemeralPortStaysBoundAndANodeCanListenOnIt() throws IOException {
    InetAddress host = InetAddress.ofLiteral(PortReservation.HOST);
    PortReservation reservation = null;
    while (reservation == null) {
      int ephemeralPort;
      try (ServerSocket probe = new ServerSocket(0, 1, host)) {
        ephemeralPort = probe.getLocalPort();
      }
      reservation = PortReservation.tryReserve(ephemeralPort, 1);
    }
    var address = new InetSocketAddress(host, reservation.getMeshPort(0));
    try (PortReservation _ = reservation;
        Socket outgoing = new Socket()) {
      assertThatThrownBy(() -> outgoing.bind(address)).isInstanceOf(BindException.class);
      try (ServerSocket node = new ServerSocket(address.getPort(), 1, host)) {
        assertThat(node.isBound()).isTrue();
      }
    }
  }
}
