package dev.candor.cli.auditor;

import dev.candor.cli.support.CommandException;
import dev.candor.client.Keys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * The edges to audit. Each keeps its first group, because it has cached only that group's keys, and
 * an edge without a lease shows only by a cached key.
 */
final class EdgeList {
  /** An edge, by the name that reports give it. */
  record Edge(String name, URI url) {}

  /** An edge that is unlisted for this many rounds, about a day, loses its group. */
  private static final long RETENTION_ROUND_COUNT = 43_200;

  private record Assignment(int groupIndex, long lastRound) {}

  /** The edges of one round. {@code groupCount} is that of the first listing. */
  record Group(int index, int groupCount, int listedEdgeCount, List<Edge> edges) {}

  /** What a restarted auditor needs to give each edge its group again. */
  record Grouping(int sampleSize, int groupCount, Map<String, Integer> groupIndexesByName) {}

  /** Reads the current edges. */
  interface Source {
    List<Edge> readEdges() throws IOException;
  }

  private final Source source;
  private final Map<String, Assignment> assignmentsByName = new HashMap<>();
  private List<Edge> edges;
  private int firstGroupCount;
  private long roundCount;
  private String lastFailure = "";

  EdgeList(Source source) throws IOException {
    this.source = source;
    edges = source.readEdges();
  }

  /** Reads the edges again, and returns the groups that have any. A failure keeps the old edges. */
  List<Group> listGroups(int sampleSize) {
    try {
      edges = source.readEdges();
      lastFailure = "";
    } catch (IOException | UncheckedIOException | IllegalArgumentException | CommandException e) {
      if (!e.toString().equals(lastFailure)) {
        lastFailure = e.toString();
        LoggerFactory.getLogger(EdgeList.class).warn("Keeping the previous edges: {}", lastFailure);
      }
    }
    roundCount++;
    if (firstGroupCount == 0) {
      firstGroupCount = Math.ceilDiv(edges.size(), sampleSize);
      edges.forEach(edge -> assignGroup(edge, Keys.getShard(edge.name, firstGroupCount)));
    }
    Map<Integer, List<Edge>> edgesByGroup = groupEdges(sampleSize);
    assignmentsByName.values().removeIf(old -> roundCount - old.lastRound > RETENTION_ROUND_COUNT);
    return edgesByGroup.entrySet().stream()
        .map(group -> new Group(group.getKey(), firstGroupCount, edges.size(), group.getValue()))
        .toList();
  }

  Grouping getGrouping(int sampleSize) {
    Map<String, Integer> groupIndexesByName = new HashMap<>();
    assignmentsByName.forEach(
        (name, assignment) -> groupIndexesByName.put(name, assignment.groupIndex));
    return new Grouping(sampleSize, firstGroupCount, groupIndexesByName);
  }

  /** Must precede {@link #listGroups}. */
  void restoreGrouping(Grouping grouping) {
    firstGroupCount = grouping.groupCount;
    grouping.groupIndexesByName.forEach(
        (name, groupIndex) -> assignmentsByName.put(name, new Assignment(groupIndex, roundCount)));
  }

  /** New edges join the first groups that have fewer than {@code sampleSize}. */
  private Map<Integer, List<Edge>> groupEdges(int sampleSize) {
    Map<Integer, List<Edge>> edgesByGroup = new TreeMap<>();
    List<Edge> newEdges = new ArrayList<>();
    for (Edge edge : edges) {
      Assignment assignment = assignmentsByName.get(edge.name);
      if (assignment == null) {
        newEdges.add(edge);
      } else {
        assignGroup(edge, assignment.groupIndex);
        edgesByGroup.computeIfAbsent(assignment.groupIndex, _ -> new ArrayList<>()).add(edge);
      }
    }
    int groupIndex = 0;
    for (Edge edge : newEdges) {
      while (edgesByGroup.getOrDefault(groupIndex, List.of()).size() >= sampleSize) {
        groupIndex++;
      }
      assignGroup(edge, groupIndex);
      edgesByGroup.computeIfAbsent(groupIndex, _ -> new ArrayList<>()).add(edge);
    }
    return edgesByGroup;
  }

  private void assignGroup(Edge edge, int groupIndex) {
    assignmentsByName.put(edge.name, new Assignment(groupIndex, roundCount));
  }
}
