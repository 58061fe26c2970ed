package dev.candor.cli.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/** Forwards loopback connections to one port, and can delay what their clients send. */
final class DelayingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private volatile Duration delay = Duration.ZERO;

  DelayingProxy(int serverPort) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(serverPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void setDelay(Duration delay) {
    this.delay = delay;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> forwardBytes(client, server, true));
        Thread.startVirtualThread(() -> forwardBytes(server, client, false));
      }
    } catch (IOException _) {
      // The listener or the server has closed.
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean isDelayed) {
    byte[] buffer = new byte[64 << 10];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        Thread.sleep(isDelayed ? delay : Duration.ZERO);
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // Closing both sockets passes the failure on.
    }
  }
}
