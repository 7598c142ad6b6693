// Renders the present users, clients and locks.
import { createBadge, createElement, createNote, createTable, setContent } from "./elements.js";
import { escapeName, formatByteRate, formatCount, formatNumber, formatRate, formatUser } from "./format.js";

const maxRowCount = 100;
const loadHeadings = ["Metadata", "Latency (max)", "Data", "Latency (max)", "Read", "Write"];

const formatRequests = (requests) => [
  formatRate(requests.operations_per_second),
  requests.operations_per_second > 0 ? `${formatNumber(requests.mean_latency_ms)} ms (${formatNumber(requests.max_latency_ms)})` : "–",
];
const formatLoad = (load) => [
  ...formatRequests(load.metadata), ...formatRequests(load.data), formatByteRate(load.read_bytes_per_second), formatByteRate(load.written_bytes_per_second),
];

// Returns the nodes of a list that has totalCount elements, of which items are the first.
function createList(headings, items, totalCount, formatRow) {
  if (items.length === 0) return [createNote("None.")];
  const rows = items.slice(0, maxRowCount).map(formatRow);
  return [createTable(headings, rows), ...(totalCount > rows.length ? [createNote(`${formatNumber(totalCount - rows.length)} more`)] : [])];
}

function listOmissions({ unattributed, missing_server_count: missingCount }) {
  const byteRate = formatByteRate(unattributed.read_bytes_per_second + unattributed.written_bytes_per_second);
  return [
    unattributed.operations_per_second > 0 && `Unattributed: ${formatNumber(unattributed.operations_per_second)} operations/s, ${byteRate}`,
    missingCount > 0 && `The sample lacks ${formatCount(missingCount, "data server")}.`,
  ].filter(Boolean).map(createNote);
}

export function renderUsage(usage) {
  if (!usage) {
    for (const id of ["users", "clients", "locks"]) setContent(id, createNote("Unknown."));
    return;
  }
  setContent("users", ...createList(["User", ...loadHeadings, "Clients", "Busiest client"], usage.users, usage.users.length,
    (user) => [formatUser(user), ...formatLoad(user), formatNumber(user.client_count), escapeName(user.busiest_client)]), ...listOmissions(usage));

  const filter = document.getElementById("client-filter").value;
  const clients = usage.clients.filter((client) => client.name.includes(filter) || client.address.includes(filter));
  setContent("clients", ...createList(["Client", ...loadHeadings, "Locks", "Busiest user", "Address"], clients, clients.length, (client) => [
    escapeName(client.name), ...formatLoad(client), formatNumber(client.lock_count),
    client.busiest_user ? formatUser(client.busiest_user) : "–", client.address || "ended",
  ]));

  setContent("locks", ...createList(["File", "Type", "Bytes", "Waiters", "User", "Client"], usage.locks, usage.lock_count, (lock) => [
    createElement("span", "path", escapeName(lock.path) || `unlinked file ${lock.file_id}`), lock.exclusive ? "exclusive" : "shared",
    `${lock.offset} to ${lock.length > 0 ? lock.offset + lock.length - 1 : "end"}`,
    lock.waiter_count > 0 ? createBadge(formatNumber(lock.waiter_count), "warning") : "0", formatUser(lock.user), escapeName(lock.client),
  ]));
}
