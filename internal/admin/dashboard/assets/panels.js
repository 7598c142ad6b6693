// Renders the panels from the replies of the API.
import { createBadge, createBar, createElement, createNote, createTable, setContent } from "./elements.js";
import { escapeName, formatBytes, formatCount, formatDuration, formatNumber, formatPath, formatTimestamp } from "./format.js";

const usageWarningFraction = 0.85;
const maxListedClientCount = 200;
const maxNamedServerCount = 5;

const sumValues = (items, key) => items.reduce((total, item) => total + item[key], 0);
const selectTone = (isCritical, isWarning) => (isCritical && "critical") || (isWarning && "warning") || "";
const isMemberHealthy = (member) => member.state === "leader" || member.state === "follower";
const findNextTimeout = (servers) => servers.filter((server) => server.timeout_remaining_ms > 0).sort((a, b) => a.timeout_remaining_ms - b.timeout_remaining_ms)[0];

export function setHealth(text, tone, detail) {
  document.getElementById("health").className = `badge ${tone}`;
  setContent("health", text);
  setContent("health-detail", detail);
}

function nameFailedServers(status) {
  const names = [
    ...(status.members ?? []).filter((member) => member.state === "unreachable"),
    ...(status.data_servers ?? []).filter((server) => !server.online && !server.empty),
  ].map(({ name }) => escapeName(name));
  const omittedCount = names.length - maxNamedServerCount;
  return names.length === 0 ? [] : [`Offline: ${names.slice(0, maxNamedServerCount).join(", ")}${omittedCount > 0 ? ` and ${omittedCount} more` : ""}`];
}

function renderHealth(status, leaderName) {
  setHealth(status.health.state || "Unknown", status.health.severity, [...nameFailedServers(status), ...(status.health.problems ?? [])].join(" · "));
  setContent("identity", status.wait_reason ? "No leader" : `${status.mds_address} · ${escapeName(leaderName)} · term ${status.term}`);
}

function renderSummary(status, servers, writableCount) {
  const createTile = (label, value, detail, tone = "") => createElement("div", `card ${tone}`,
    createElement("div", "secondary", label), createElement("strong", "", value), createElement("div", "secondary", detail));
  const capacity = status.capacity_bytes;
  const used = capacity - status.free_bytes;
  const online = servers.filter((server) => server.online);
  const atRiskCount = status.repair.at_risk_file_count;
  const isFull = status.health.state === "Full";
  const awaited = status.repair.offline_mirror_file_count > status.pending_repair_count && findNextTimeout(servers);
  const repairDetail = awaited ? `more start in ${formatDuration(awaited.timeout_remaining_ms)}` : `${formatNumber(status.completed_repair_count)} completed this term`;
  setContent("summary",
    createTile("Raw capacity used", formatBytes(used), `of ${formatBytes(capacity)}`, selectTone(isFull, used > capacity * usageWarningFraction)),
    createTile("Writable data servers", `${writableCount} / ${servers.length}`, `${online.length} online, ${formatCount(sumValues(online, "object_count"), "object")}`,
      selectTone(isFull || status.health.state === "Cannot write", writableCount < servers.filter((server) => !server.empty).length)),
    createTile("Clients", formatNumber(status.client_count), formatCount(status.write_intent_count, "write intent")),
    createTile("Pending repairs", formatNumber(status.pending_repair_count), repairDetail),
    createTile("Files at risk", formatNumber(atRiskCount), "one complete mirror or none", atRiskCount > 0 ? "critical" : ""),
    createTile("Pending verifications", formatNumber(status.pending_verification_count), `${formatCount(status.pending_deletion_count, "deletion")} pending`));
}

function renderGrace(status) {
  const outcome = createNote(`${formatCount(status.reclaimed_intent_count, "intent")} reclaimed, ${formatNumber(status.unreclaimed_intent_count)} not reclaimed · ` +
    `${formatCount(status.accepted_report_count, "error report")} accepted, ${formatNumber(status.rejected_report_count)} rejected`);
  if (!status.grace.active) {
    setContent("grace", createElement("p", "", "Grace has ended."), outcome);
    return;
  }
  const missing = status.grace.missing_clients ?? [];
  const expectedCount = status.grace.client_count;
  const badges = missing.slice(0, maxListedClientCount).map((name) => createBadge(escapeName(name), "warning"));
  if (missing.length > badges.length) badges.push(createBadge(`${formatNumber(missing.length - badges.length)} more`));
  setContent("grace",
    createElement("p", "", `${formatNumber(expectedCount - missing.length)} of ${formatCount(expectedCount, "client")} done, ${formatDuration(status.grace.remaining_ms)} left`),
    createBar(1 - missing.length / expectedCount), outcome,
    createElement("div", "badges", createElement("span", "secondary", "Missing:"), ...badges));
}

function describeEmptyQueue(status) {
  const fileCount = status.repair.offline_mirror_file_count;
  if (fileCount === 0) return "No repair is pending.";
  const first = findNextTimeout(status.data_servers);
  const start = first ? `starts in ${formatDuration(first.timeout_remaining_ms)}, unless ${escapeName(first.name)} returns` : "starts once a server is declared dead";
  return `The repair of ${formatCount(fileCount, "file")} with an offline mirror ${start}.`;
}

function renderRepairs(status, queue) {
  const { backlog_bytes: backlog, bytes_per_second: rate, remaining_ms: remainingMs } = status.repair;
  if (status.pending_repair_count === 0) {
    setContent("repair-progress", `${describeEmptyQueue(status)} ${formatBytes(status.repair_bytes_copied)} copied this term.`);
    setContent("repairs");
    return;
  }
  setContent("repair-progress", [
    `${formatCount(status.pending_repair_count, "file")}, ${formatBytes(backlog)}`, `${formatBytes(rate)}/s`,
    remainingMs > 0 ? `about ${formatDuration(remainingMs)} remaining` : "time remaining unknown",
    ...(queue.length < status.pending_repair_count ? [`the first ${queue.length} are listed`] : []),
  ].join(" · "));
  const reasonByFile = new Map((status.blocked_repairs ?? []).map((repair) => [repair.file_id, repair.reason]));
  setContent("repairs", createTable(["File", "Size", "Priority", "Blocked by"], queue.map((repair) => [
    createFileButton(repair), formatBytes(repair.size),
    repair.at_risk ? createBadge("at risk", "critical") : createBadge("normal"),
    escapeName(reasonByFile.get(repair.file_id) ?? "not blocked"),
  ])));
}

function createFileButton(repair) {
  if (!repair.path) return `unlinked file ${repair.file_id}`;
  const button = createElement("button", "path", formatPath(repair.path));
  button.value = repair.path;
  return button;
}

function renderFlushes(status) {
  const flushes = status.interrupted_flushes ?? [];
  const omittedCount = status.interrupted_flush_count + status.lost_flush_count - flushes.length;
  document.getElementById("flush-card").hidden = flushes.length === 0;
  setContent("flushes", createTable(["File", "State"], flushes.map((flush) => [
    escapeName(flush.path) || "unlinked file",
    flush.lost ? createBadge("may be incomplete", "critical") : createBadge("awaiting flush", "warning"),
  ])), ...(omittedCount > 0 ? [createNote(`${formatNumber(omittedCount)} more`)] : []));
}

function createServerBadge(server) {
  if (server.state !== "active") return createBadge(server.online || server.state === "dead" ? server.state : `${server.state}, offline`, server.state === "dead" ? "critical" : "blue");
  if (!server.online) return createBadge("offline", "critical");
  if (server.full || server.slow) return createBadge(server.full ? "full" : "slow", selectTone(server.full, true));
  if (server.link_fault) return createBadge(server.link_fault, selectTone(false, true));
  return createBadge("online", "good");
}

function renderServers(status, servers) {
  setContent("members", ...(status.members ?? []).map((member) =>
    createElement("span", "", `${escapeName(member.name) || `Member ${member.id}`} `, createBadge(member.state, isMemberHealthy(member) ? "good" : "warning"))));
  const rows = servers.map((server) => {
    const used = server.capacity_bytes - server.free_bytes;
    const fraction = used / server.capacity_bytes;
    const usage = server.capacity_bytes === 0 ? ["", "unknown", "unknown"] : [
      createBar(fraction, selectTone(server.full, fraction > usageWarningFraction)),
      `${formatBytes(used)} / ${formatBytes(server.capacity_bytes)}`, formatNumber(server.object_count)];
    return [escapeName(server.name), createServerBadge(server), escapeName(server.failure_domain), ...usage];
  });
  setContent("servers", createTable(["Data server", "State", "Domain", "Usage", "", "Objects"], rows));
}

export function renderStatus({ status, repair_queue: repairQueue, leader_name: leaderName, writable_server_count: writableCount }) {
  const servers = status.data_servers ?? [];
  renderHealth(status, leaderName);
  renderServers(status, servers);
  renderFlushes(status);
  if (status.wait_reason) {
    // Without a leader, the counts are unknown.
    for (const id of ["summary", "repairs"]) setContent(id);
    for (const id of ["grace", "repair-progress"]) setContent(id, "Unknown.");
    return;
  }
  renderSummary(status, servers, writableCount);
  renderGrace(status);
  renderRepairs(status, repairQueue ?? []);
}

const createFileTitle = (encodedPath) => createElement("p", "path", formatPath(encodedPath));

export function renderFileError(encodedPath, message) {
  setContent("file", createFileTitle(encodedPath), createNote(escapeName(message)));
}

export function renderFile(encodedPath, explanation) {
  const toneByState = { clean: "good", repairing: "warning", degraded: "warning", unavailable: "critical", incomplete: "critical" };
  const toneByKind = { evidence: "critical", verified: "good" };
  const events = (explanation.history ?? []).map((event) => createElement("li", toneByKind[event.kind] ?? "",
    createElement("span", "secondary", formatTimestamp(event.time)), createElement("b", "", event.kind), createElement("span", "", escapeName(event.detail))));
  setContent("file", createFileTitle(encodedPath),
    createElement("div", "badges",
      createBadge(explanation.state, toneByState[explanation.state] ?? "blue"), createBadge(formatBytes(explanation.size)),
      ...(explanation.intent_holder ? [createBadge(`writer: ${escapeName(explanation.intent_holder)}`)] : []),
      ...(explanation.mirrors ?? []).map((mirror) => createBadge(`${escapeName(mirror.server_name)}: ${mirror.role}${mirror.offline ? ", offline" : ""}`))),
    events.length > 0 ? createElement("ol", "timeline", ...events) : createElement("div", "secondary", "The file has no repair history."));
}
