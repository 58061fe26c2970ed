package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import dev.candor.server.transport.LinkRule;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * Injects faults into the cluster that runs in a directory. Each method returns once its fault is
 * in effect.
 */
public final class ClusterControl {
  private static final int RESPONSE_TIMEOUT_MILLIS = 180_000;

  private final Path dataDirectory;

  public ClusterControl(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  /** Sends SIGKILL. */
  public void killNode(String name) {
    sendRequest("kill", name);
  }

  /** Sends SIGTERM, and waits for the node to drain. */
  public void stopNode(String name) {
    sendRequest("stop", name);
  }

  /** Crashes one node, and leaves the other nodes of its process running. */
  public void killHostedNode(String name) {
    sendRequest("kill-hosted", name);
  }

  /** Drains one node, and leaves the other nodes of its process running. */
  public void stopHostedNode(String name) {
    sendRequest("stop-hosted", name);
  }

  public void startNode(String name) {
    sendRequest("start", name);
  }

  /** Returns once another process, on new ports and an empty directory, has the origin's place. */
  public void replaceOrigin(String name) {
    sendRequest("replace", name);
  }

  public void pauseNode(String name) {
    sendRequest("pause", name);
  }

  public void resumeNode(String name) {
    sendRequest("resume", name);
  }

  public void partitionRegion(String region) {
    sendRequest("partition", region);
  }

  /** Ends every partition and link rule. The round trip between regions stays. */
  public void healLinks() {
    sendRequest("heal");
  }

  /** Shapes one direction; {@code from} and {@code to} each name a node or a region. */
  public void shapeLink(String from, String to, LinkRule rule) {
    sendRequest(
        "link",
        from,
        to,
        Boolean.toString(rule.isCut()),
        Long.toString(rule.delay().toNanos()),
        Long.toString(rule.bitsPerSecond()),
        Double.toString(rule.lossRatio()));
  }

  private void sendRequest(String... arguments) {
    try {
      List<String> portAndToken =
          Files.readAllLines(dataDirectory.resolve(ControlServer.FILE_NAME));
      try (Socket socket =
          new Socket(
              InetAddress.ofLiteral(PortReservation.HOST),
              Integer.parseInt(portAndToken.getFirst()))) {
        socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
        DataOutputStream output =
            new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        output.writeUTF(portAndToken.getLast());
        output.writeByte(arguments.length);
        for (String argument : arguments) {
          output.writeUTF(argument);
        }
        output.flush();
        String error = new DataInputStream(socket.getInputStream()).readUTF();
        if (!error.isEmpty()) {
          throw new CommandException(error);
        }
      }
    } catch (NoSuchFileException | ConnectException e) {
      throw new CommandException(ClusterManifest.describeMissingCluster(dataDirectory), e);
    } catch (IOException e) {
      throw new CommandException("the cluster in " + dataDirectory + " did not answer: " + e, e);
    }
  }
}
