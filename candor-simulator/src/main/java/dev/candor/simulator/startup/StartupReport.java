package dev.candor.simulator.startup;

/**
 * The simulated figures of a mass start and a crash. Connection counts include closed ones.
 *
 * @param readyMillis until every edge is ready and has a complete view
 * @param originConnections the most that an origin accepted until then
 * @param dialsPerEdge until then
 * @param meanEdgeConnections at the end, when every edge has also read from every shard
 * @param removalMillis from the crash until every view is complete again
 * @param falseRemovalCount running edges that were ever missing from one view after the start
 * @param lapsedEdgeCount running edges on which the crash let a lease lapse
 */
public record StartupReport(
    long readyMillis,
    int originConnections,
    long dialsPerEdge,
    long meanEdgeConnections,
    int maxEdgeConnections,
    long removalMillis,
    int falseRemovalCount,
    int lapsedEdgeCount) {
  public String formatText() {
    return """
        simulated
        all edges ready with complete views: %d ms
        connections to the busiest origin by then: %d
        dials per edge by then: %d
        connections per edge after reads and the crash: mean %d, maximum %d
        crashed edges removed from every view: %d ms
        running edges removed: %d; with a lapsed lease: %d"""
        .formatted(
            readyMillis,
            originConnections,
            dialsPerEdge,
            meanEdgeConnections,
            maxEdgeConnections,
            removalMillis,
            falseRemovalCount,
            lapsedEdgeCount);
  }
}
