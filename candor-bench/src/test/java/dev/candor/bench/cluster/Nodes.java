package dev.candor.bench.cluster;

import java.net.URI;

/** Creates nodes for tests that send no request. */
public final class Nodes {
  private Nodes() {}

  public static Node createNode(String name, String host) {
    URI url = URI.create("http://" + host + ":1");
    return new Node(name, 0, "east", url, url, 0, null, null);
  }
}
