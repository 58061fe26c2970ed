// @ts-check
// Polls /cluster and renders it. Text from nodes only ever becomes text nodes.

/**
 * @typedef {"healthy" | "degraded" | "failing"} Health
 * @typedef {{name: string, state: string, is_starting: boolean, lapsed_shards: number[], lease_age_millis: ?number, lag_millis: ?number}} Edge
 * @typedef {{name: string, health: Health, state: string, edge_count: number, silent_count: number, missing_count: number, refusing_count: number, median_lease_age_millis: ?number, lease_age_millis: ?number, edges: Edge[]}} Region
 * @typedef {{shard: number, health: Health, state: string, leader: ?string, replica_count: number, answered_count: number, lapsed_edge_count: number}} Shard
 * @typedef {{name: string, region: string, state: string, shard: number, leader: boolean, problem: string}} Origin
 * @typedef {{address: string, description: string, region: ?string, shard: ?number, since_millis: ?number}} Unreachable
 * @typedef {{health: Health, text: string, since_millis: ?number}} Finding
 * @typedef {{edge_count: number, missing_count: number, reporting_count: number}} Fleet
 * @typedef {{reporter: string, shard_count: number, health: Health, summary: string, staleness: string, findings: Finding[], fleet: Fleet, regions: Region[], shards: Shard[], origins: Origin[], unreachable: Unreachable[]}} ClusterReport
 * @typedef {{health: Health, cells: (string | number | Node)[]}} Row
 * @typedef {{startMs: number, endMs: number, bars: Map<string, {style: string, state: string, ageMs: ?number}>}} Sample
 */

const POLL_INTERVAL_MS = 1000;
const REPORT_TIMEOUT_MS = 12000;
/** A report waits for silent nodes, so a separate request shows sooner that this node is silent. */
const HEARTBEAT_TIMEOUT_MS = 2000;
const HISTORY_MS = 120000;
/** A longer time between two reports stays empty in the history. */
const MAX_BAR_MS = 6000;
const LEASE_MS = 900;
/** Two thirds of the lease, from which a report is degraded. */
const HIGH_LEASE_AGE_MS = 600;
const COLLAPSED_ROW_COUNT = 8;

/** @type {?ClusterReport} */
let report = null;
/** @type {Sample[]} */
let samples = [];
/** @type {Set<string>} */
const expandedLists = new Set();
let reportError = "";
let lastAnswerMs = Date.now();
let isNodeSilent = false;
let silenceCount = 0;
let reportRequestMs = 0;
/** The headline that is shown. A new one redraws the whole page, even selected text. */
let shownHeadline = "";
let isHeadlineNew = true;

/** An error that the node answered with, as opposed to its silence. */
class ResponseError extends Error {}

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLInputElement} */ (document.getElementById(id));
}

/** @param {string} path */
async function fetchJson(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REPORT_TIMEOUT_MS),
  });
  getElement("login").hidden = response.status !== 401;
  const body = await response.json();
  if (response.status === 401 && !token) throw new ResponseError("enter the admin token");
  if (!response.ok) throw new ResponseError(body.detail);
  return body;
}

/** @param {number} unixMs */
function formatTime(unixMs) {
  const time = new Date(unixMs);
  const date = time.toDateString() === new Date().toDateString() ? "" : `${time.toLocaleDateString()} `;
  return date + time.toLocaleTimeString("en-GB");
}

/** @param {Unreachable} node */
function formatSilence(node) {
  return node.since_millis === null ? "no answer" : `no answer since ${formatTime(node.since_millis)}`;
}

/** @param {?number} ageMs */
function formatAge(ageMs) {
  if (ageMs === null) return "?";
  return ageMs < 10000 ? `${Math.round(ageMs)} ms` : `${Math.round(ageMs / 1000)} s`;
}

/** @param {number} count */
function formatCount(count) {
  return count.toLocaleString("en");
}

/**
 * Replaces an element's content, unless that would clear selected text. The element is then dimmed
 * if it is out of date.
 * @param {string} id
 * @param {(string | Node)[]} children
 */
function replaceContent(id, ...children) {
  const element = getElement(id);
  const updated = /** @type {Element} */ (element.cloneNode());
  updated.append(...children);
  const selection = getSelection();
  const isSelected = !!selection && !selection.isCollapsed && selection.containsNode(element, true);
  const isOutdated = updated.innerHTML !== element.innerHTML;
  const isPaused = isOutdated && isSelected && !isHeadlineNew;
  element.classList.toggle("paused", isPaused);
  if (isOutdated && !isPaused) element.replaceChildren(...updated.childNodes);
}

/**
 * Renders the first items, or all of them once the list's button was pressed.
 * @template T
 * @param {string} id
 * @param {T[]} items
 * @param {(item: T) => Node} createNode
 */
function renderList(id, items, createNode) {
  const isExpanded = expandedLists.has(id);
  replaceContent(id, ...items.slice(0, isExpanded ? undefined : COLLAPSED_ROW_COUNT).map(createNode));
  const button = getElement(`${id}-more`);
  button.hidden = items.length <= COLLAPSED_ROW_COUNT;
  button.textContent = isExpanded ? "Show fewer" : `Show all ${items.length}`;
}

/**
 * @template T
 * @param {string} id
 * @param {T[]} items
 * @param {(item: T) => Row} describeRow
 */
function renderTable(id, items, describeRow) {
  const headings = getElement(id).closest("table")?.querySelectorAll("th");
  renderList(id, items, (item) => {
    const { health, cells } = describeRow(item);
    const row = document.createElement("tr");
    row.className = health;
    cells.forEach((content, column) => {
      const cell = row.insertCell();
      cell.className = headings?.[column].className ?? "";
      cell.append(content instanceof Node ? content : String(content));
    });
    return row;
  });
}

/**
 * @param {string} name
 * @param {Record<string, string | number>} attributes
 */
function createShape(name, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, String(value));
  return shape;
}

/**
 * @param {string} className
 * @param {(string | Node)[]} children
 */
function createBlock(className, ...children) {
  const block = document.createElement("div");
  block.className = className;
  block.append(...children);
  return block;
}

/**
 * Returns one bar for each report, with an axis and the peak. Times without a report stay empty.
 * @param {string} regionName
 */
function createHistory(regionName) {
  const plot = createShape("svg", { viewBox: `0 0 ${HISTORY_MS} 1`, preserveAspectRatio: "none" });
  const firstMs = Date.now() - HISTORY_MS;
  /** @type {?number} */
  let peakMs = null;
  for (const { startMs, endMs, bars } of samples) {
    const bar = bars.get(regionName);
    if (!bar) continue;
    const { style, state, ageMs } = bar;
    if (ageMs !== null) peakMs = Math.max(peakMs ?? 0, ageMs);
    // The square root keeps usual lease ages of a few milliseconds visible.
    const height = Math.min(1, Math.sqrt((ageMs ?? LEASE_MS) / LEASE_MS));
    const shape = createShape("rect", { class: style, x: startMs - firstMs, width: endMs - startMs, y: 1 - height, height });
    const tooltip = createShape("title", {});
    tooltip.textContent = `${formatTime(endMs)}: ${state}${ageMs === null ? "" : `, ${formatAge(ageMs)}`}`;
    shape.append(tooltip);
    plot.append(shape);
  }
  plot.append(
    createShape("line", { x1: 0, x2: HISTORY_MS, y1: 0.5, y2: 0.5 }),
    createShape("line", { x1: HISTORY_MS / 2, x2: HISTORY_MS / 2, y1: 0, y2: 1 }),
  );
  const labels = [LEASE_MS, LEASE_MS / 4, 0].map((ageMs) => createBlock("", formatAge(ageMs)));
  return createBlock("plot", createBlock("value-axis", ...labels), plot, createBlock("peak", `peak\n${formatAge(peakMs)}`));
}

/** @param {Region[]} regions */
function recordSample(regions) {
  const endMs = Date.now();
  const previousMs = samples.at(-1)?.endMs ?? 0;
  const startMs = endMs - previousMs < MAX_BAR_MS ? previousMs : endMs - POLL_INTERVAL_MS;
  const bars = new Map();
  for (const { name, health, state, edges, lease_age_millis: ageMs } of regions) {
    bars.set(name, { style: edges.length === 0 ? "silent" : health, state, ageMs });
  }
  samples = [...samples.filter((sample) => endMs - sample.endMs < HISTORY_MS), { startMs, endMs, bars }];
}

/**
 * Orders edges as the report orders those of one region.
 * @param {Edge} left
 * @param {Edge} right
 */
function compareEdges(left, right) {
  return (
    Number(left.is_starting) - Number(right.is_starting) ||
    right.lapsed_shards.length - left.lapsed_shards.length ||
    (right.lease_age_millis ?? 0) - (left.lease_age_millis ?? 0)
  );
}

/**
 * @param {Edge} edge
 * @returns {{health: Health, state: string}}
 */
function describeEdge({ state, is_starting: isStarting, lapsed_shards: lapsedShards, lease_age_millis: ageMs }) {
  if (isStarting) return { health: "degraded", state: "starting" };
  if (lapsedShards.length > 0) return { health: "failing", state: state === "ready" ? "partly refusing" : state };
  if ((ageMs ?? 0) > HIGH_LEASE_AGE_MS) return { health: "degraded", state: "high lease age" };
  return { health: state === "ready" ? "healthy" : "degraded", state };
}

/** @param {Region} region */
function formatEdgeCount({ edge_count: edgeCount, missing_count: missingCount }) {
  const live = edgeCount > missingCount ? [`${formatCount(edgeCount - missingCount)} up`] : [];
  return [...live, ...(missingCount > 0 ? [`${formatCount(missingCount)} silent`] : [])].join(", ");
}

/** @param {ClusterReport} report */
function renderTables({ reporter, shard_count: shardCount, fleet, regions, shards, origins, unreachable }) {
  const edgeCount = (fleet.missing_count > 0 ? `${formatCount(fleet.edge_count - fleet.missing_count)} of ` : "") + formatCount(fleet.edge_count);
  replaceContent(
    "summary",
    `Regions: ${regions.length} · Edges: ${edgeCount} · Shards: ${shardCount} · Seen from ${reporter} at ${new Date(reportRequestMs).toLocaleTimeString("en-GB", { timeStyle: "long" })}`,
  );
  renderTable("regions", regions, (region) => ({
    health: region.health,
    cells: [
      region.name,
      region.state,
      formatEdgeCount(region),
      formatAge(region.median_lease_age_millis),
      region.refusing_count > 0 ? "no lease" : formatAge(region.lease_age_millis),
      createHistory(region.name),
    ],
  }));
  renderTable("unreachable", unreachable, (node) => ({
    health: "failing",
    cells: [node.description === "seed" ? `seed ${node.address}` : node.description, formatSilence(node), node.region ?? "", node.address],
  }));
  renderTable("shards", shards, (shard) => ({
    health: shard.health,
    cells: [shard.shard, shard.state, shard.leader ?? "none", `${shard.answered_count}/${shard.replica_count}`, shard.lapsed_edge_count],
  }));
  const edges = regions
    .flatMap((region) => region.edges.map((edge) => ({ ...edge, region: region.name })))
    .sort(compareEdges);
  renderTable("edges", edges, (edge) => ({
    health: describeEdge(edge).health,
    cells: [
      edge.name,
      edge.region,
      describeEdge(edge).state,
      `${shardCount - edge.lapsed_shards.length}/${shardCount}`,
      edge.lapsed_shards.length > 0 ? "no lease" : formatAge(edge.lease_age_millis),
      formatAge(edge.lag_millis),
    ],
  }));
  replaceContent("edge-scope", edges.length < fleet.reporting_count ? `worst first, of all ${formatCount(fleet.reporting_count)}` : "worst first");
  /** @type {Row[]} */
  const replicaRows = shards.flatMap(({ shard }) => [
    ...unreachable
      .filter((node) => node.shard === shard)
      .map((node) => /** @type {Row} */ ({ health: "failing", cells: [shard, node.region === null ? node.address : node.description, node.region ?? "?", formatSilence(node), "?"] })),
    ...origins
      .filter((origin) => origin.shard === shard)
      .map((origin) => /** @type {Row} */ ({
        health: origin.state === "ready" && !origin.problem ? "healthy" : "degraded",
        cells: [shard, origin.name, origin.region, origin.state, origin.leader ? "leader" : "follower"],
      })),
  ]);
  renderTable("origins", replicaRows, (row) => row);
  const unnamedCount =
    regions.reduce((sum, region) => sum + region.silent_count, 0) - unreachable.filter((node) => node.shard === null && node.region !== null).length;
  replaceContent("unnamed", unnamedCount > 0 ? `${formatCount(unnamedCount)} more edges are not listed` : "");
  getElement("unreachable-section").hidden = unreachable.length === 0;
  getElement("explain-section").hidden = origins.some((origin) => origin.name === reporter);
}

/** @param {Finding} finding */
function createFindingItem(finding) {
  const item = document.createElement("li");
  item.className = finding.health;
  item.textContent = finding.text + (finding.since_millis === null ? "" : ` (since ${formatTime(finding.since_millis)})`);
  return item;
}

/** Shows no table without a current report, because an old one would say "ready". */
function renderPage() {
  const error = isNodeSilent
    ? `${report?.reporter ?? location.host}: no answer since ${formatTime(lastAnswerMs)}. The state of the cluster is unknown; open the admin page of another node.`
    : reportError;
  const current = error ? null : report;
  getElement("verdict").className = current?.health ?? (error && getElement("login").hidden ? "failing" : "");
  const headline = current?.summary ?? (error || "Connecting…");
  isHeadlineNew = headline !== shownHeadline;
  shownHeadline = headline;
  replaceContent("health", headline);
  replaceContent("staleness", current?.staleness ?? "");
  document.title = `${current?.summary ?? "Unknown"} · Candor`;
  renderList("findings", current?.findings ?? [], createFindingItem);
  getElement("dashboard").hidden = getElement("summary").hidden = !current;
  if (current) renderTables(current);
  getElement("pause-notice").hidden = !current || !document.querySelector(".paused");
}

async function pollReport() {
  const requestMs = Date.now();
  const initialSilenceCount = silenceCount;
  try {
    const answer = /** @type {ClusterReport} */ (await fetchJson("cluster"));
    lastAnswerMs = Date.now();
    // A report that spans a pause of the node has answers from before the pause.
    if (silenceCount === initialSilenceCount) {
      report = answer;
      reportRequestMs = requestMs;
      reportError = "";
      recordSample(answer.regions);
    }
  } catch (failure) {
    isNodeSilent ||= !(failure instanceof ResponseError);
    reportError = `Cannot read the status: ${/** @type {Error} */ (failure).message}`;
  }
  renderPage();
  setTimeout(pollReport, POLL_INTERVAL_MS);
}

async function pollHeartbeat() {
  const wasSilent = isNodeSilent;
  isNodeSilent = await fetch("healthz", { signal: AbortSignal.timeout(HEARTBEAT_TIMEOUT_MS) }).then(
    (response) => !response.ok,
    () => true,
  );
  if (isNodeSilent) silenceCount++;
  if (isNodeSilent) reportError = "Connecting…";
  else lastAnswerMs = Date.now();
  if (isNodeSilent !== wasSilent) renderPage();
  setTimeout(pollHeartbeat, POLL_INTERVAL_MS);
}

for (const button of document.querySelectorAll("button.more")) {
  const id = button.id.replace(/-more$/, "");
  button.addEventListener("click", () => {
    if (!expandedLists.delete(id)) expandedLists.add(id);
    getSelection()?.removeAllRanges();
    renderPage();
  });
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  // Chat programs and documents add quotes and invisible characters to pasted text.
  const token = getElement("token").value.replace(/^[\s"'`‘’“”„\p{Cf}]+|[\s"'`‘’“”„\p{Cf}]+$/gu, "");
  const isValid = /^[!-~]+$/.test(token);
  getElement("token").setCustomValidity(isValid ? "" : "A token has only ASCII characters, and no spaces.");
  if (getElement("token").reportValidity()) sessionStorage.setItem("token", token);
});
getElement("token").addEventListener("input", () => getElement("token").setCustomValidity(""));

getElement("explain").addEventListener("submit", async (event) => {
  event.preventDefault();
  const time = formatTime(Date.now());
  getElement("explanation").textContent = await fetchJson(
    `explain?key=${encodeURIComponent(getElement("key").value)}`,
  ).then(
    ({ verdict, reason }) => `At ${time}, ${verdict}: ${reason}`,
    (failure) => failure.message,
  );
});

await Promise.all([pollReport(), pollHeartbeat()]);
