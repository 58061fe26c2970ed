package dev.candor.cli.auditor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.core.lease.Stamps;
import dev.candor.server.admin.Json;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.FieldInstruction;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the auditor against real clusters, one of which has edges with a broken lease rule. */
class AuditorIT {
  @TempDir Path directory;
  private Process auditor;

  @AfterEach
  void stopAuditor() {
    if (auditor != null) {
      auditor.destroyForcibly();
    }
  }

  @Test
  void catchesAnEdgeThatServesWithoutALease() throws Exception {
    Path accessLog = directory.resolve("access.jsonl");
    try (PortReservation ports = PortReservation.reserve(1);
        LocalCluster cluster =
            startCluster(
                "--edge-java-options=-Xbootclasspath/a:" + writeBrokenLeaseRule(),
                "--set=http.access_log=" + accessLog)) {
      String address = "127.0.0.1:" + ports.getMeshPort(0);
      startAuditor("--metrics-address", address);
      waitForReport(report -> report.at("/edges/checked_count").asInt() == 2);

      cluster.getControl().partitionRegion("region-1");
      JsonNode report =
          waitForReport(found -> found.get("violations").toString().contains("at edge-1-0"));

      assertThat(report.at("/promises/freshness/violation_count").asInt()).isPositive();
      assertThat(report.at("/stale_window/max_ms").asInt()).isGreaterThan(1_000);
      Candor.Result text = Candor.run("audit", "report", "--audit-dir", getAuditDirectory());
      assertThat(text.exitCode()).isOne();
      assertThat(text.stdout()).contains("violation of freshness", "verdict: FAILED");
      Path evidence = getAuditDirectory().resolve(report.at("/violations/0/history_file").asText());
      assertThat(Candor.run("check", evidence).stdout()).contains("violation of freshness");
      assertThat(cluster.send("GET", URI.create("http://" + address + "/metrics"), "").body())
          .containsPattern("candor_audit_violations_total\\{promise=\"freshness\"} [1-9]")
          .contains("candor_audit_stale_window_seconds_bucket")
          .contains(listAlertMetrics());
      await()
          .untilAsserted(
              () ->
                  assertThat(Files.readString(accessLog))
                      .containsPattern("\"edge-1-0\".*\"proven_age_ms\":\\d{4}"));
    }
  }

  @Test
  void restartedAuditorCatchesAnEdgeThatWasAlreadyStale() throws Exception {
    try (LocalCluster cluster =
        startCluster("--edge-java-options=-Xbootclasspath/a:" + writeBrokenLeaseRule())) {
      startAuditor();
      waitForReport(report -> report.at("/edges/checked_count").asInt() == 2);
      auditor.destroy();
      auditor.waitFor();
      cluster.getControl().partitionRegion("region-1");

      assertThat(runAuditor("--duration=5s").stdout()).contains("violation of freshness");
    }
  }

  @Test
  void findsNoViolationInACutAndReportsAnOutageAsAGap() throws Exception {
    try (LocalCluster cluster = startCluster("--secure")) {
      startAuditor();
      waitForReport(report -> report.at("/edges/checked_count").asInt() == 2);
      assertThat(runAuditor("--duration=1s").stderr()).contains("another auditor uses");

      cluster.getControl().partitionRegion("region-1");
      waitForReport(report -> report.at("/counts/refused_reads").asInt() > 0);
      cluster.getControl().healLinks();
      cluster.getOrigins().forEach(origin -> cluster.getControl().killNode(origin.name()));
      waitForReport(report -> report.get("gaps").toString().contains("no canary write was saved"));
      auditor.destroy();
      assertThat(auditor.waitFor()).isZero();

      cluster.getOrigins().forEach(origin -> cluster.getControl().startNode(origin.name()));
      Candor.Result second = runAuditor("--duration=1s");
      assertThat(second.stdout()).as(second.stderr()).contains("verdict: ");
      Candor.Result report = Candor.run("audit", "report", "--audit-dir", getAuditDirectory());
      assertThat(report.exitCode()).as(report.stdout()).isZero();
      Candor.Result earlier =
          Candor.run(
              "audit",
              "report",
              "--json",
              "--audit-dir",
              getAuditDirectory(),
              "--from=2020-01-01",
              "--to=24h");
      assertThat(earlier.exitCode()).isEqualTo(2);
      assertThat(earlier.stdout()).contains("\"audited_percent\":0.0", "the auditor did not run");
      assertThat(report.stdout())
          .containsPattern("freshness +[1-9]\\d* +0")
          .containsPattern("causal order +[1-9]\\d* +0");

      Path token = Files.writeString(directory.resolve("token"), "an-unknown-write-token");
      Candor.Result denied = runAuditor("--token-file", token);
      assertThat(denied.exitCode()).isOne();
      assertThat(denied.stderr()).contains("cannot write canary keys", "need a write token");
    }
  }

  private LocalCluster startCluster(String... flags) throws IOException {
    List<String> all =
        new ArrayList<>(List.of("--regions=2", "--edges-per-region=1", "--shards=2"));
    all.addAll(List.of(flags));
    return LocalCluster.start(directory.resolve("cluster"), all.toArray(String[]::new));
  }

  private void startAuditor(Object... flags) throws IOException {
    auditor =
        createAuditor(flags)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("auditor.log").toFile())
            .start();
  }

  private Candor.Result runAuditor(Object... flags) {
    return Candor.run(createAuditor(flags));
  }

  private ProcessBuilder createAuditor(Object... flags) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "audit",
                "run",
                "--timeout=60s",
                "--data-dir=" + directory.resolve("cluster"),
                "--audit-dir=" + getAuditDirectory()));
    arguments.addAll(List.of(flags));
    return Candor.createProcessBuilder(arguments);
  }

  private JsonNode waitForReport(Predicate<JsonNode> condition) {
    return await()
        .atMost(Duration.ofSeconds(60))
        .failFast(
            () ->
                assertThat(auditor.isAlive())
                    .as(Files.readString(directory.resolve("auditor.log")))
                    .isTrue())
        .ignoreException(ConfigException.class)
        .until(
            () ->
                Json.MAPPER.valueToTree(
                    ReportReader.readReport(getAuditDirectory(), null, Instant.now())),
            condition);
  }

  private Path getAuditDirectory() {
    return directory.resolve("audit");
  }

  /** Writes a copy of {@link Stamps} whose stamps are fresh for an hour, and returns its root. */
  private Path writeBrokenLeaseRule() throws IOException {
    Path root = directory.resolve("classes");
    Path file = root.resolve(Stamps.class.getName().replace('.', '/') + ".class");
    Files.createDirectories(file.getParent());
    ClassTransform extendLease =
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString("isFresh"),
            (code, element) -> {
              if (element instanceof FieldInstruction field
                  && field.name().equalsString("LEASE_NANOS")) {
                code.loadConstant(Duration.ofHours(1).toNanos());
              } else {
                code.with(element);
              }
            });
    try (InputStream original = Stamps.class.getResourceAsStream("Stamps.class")) {
      ClassFile format = ClassFile.of();
      Files.write(file, format.transformClass(format.parse(original.readAllBytes()), extendLease));
    }
    return root;
  }

  private static List<String> listAlertMetrics() throws IOException {
    return Pattern.compile("candor_audit_\\w+")
        .matcher(Files.readString(Path.of("../packaging/prometheus/alerts.yaml")))
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
