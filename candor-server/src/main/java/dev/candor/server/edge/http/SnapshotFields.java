package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The values of a snapshot's {@code Candor-Version} and {@code Candor-Inputs}. */
record SnapshotFields(String versions, String inputs) {
  static SnapshotFields create(ReadRequest request, ReadResult.Served served, long clusterId) {
    VersionVector after = new VersionVector(request.after());
    List<Version> versions = new ArrayList<>(request.keys().size());
    List<InputsHeader.Input> inputs = new ArrayList<>(request.keys().size());
    Set<String> listedKeys = HashSet.newHashSet(request.keys().size());
    for (int index = 0; index < request.keys().size(); index++) {
      String key = request.keys().get(index);
      versions.add(served.values().get(index).version());
      if (listedKeys.add(key)) {
        inputs.add(InputsHeader.Input.create(key, versions.getLast(), after));
      }
    }
    return new SnapshotFields(
        new VersionVector(versions).toString(),
        InputsHeader.format(inputs, !after.isEmpty(), clusterId));
  }
}
