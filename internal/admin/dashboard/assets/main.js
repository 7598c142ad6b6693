// Polls the API and refreshes the page.
import { renderChart } from "./chart.js";
import { setContent } from "./elements.js";
import { encodePath, formatBytes, formatClock, formatNumber } from "./format.js";
import { renderFile, renderFileError, renderStatus, setHealth } from "./panels.js";

const refreshIntervalMs = 1000;
const requestTimeoutMs = 5000;

const chartsById = {
  throughput: {
    base: 2, formatValue: (value) => `${formatBytes(value)}/s`,
    series: [
      { key: "written_bytes_per_second", label: "Write", className: "blue" },
      { key: "read_bytes_per_second", label: "Read", className: "teal" },
      { key: "copied_bytes_per_second", label: "Repair", className: "warning" },
    ],
  },
  requests: {
    base: 10, formatValue: (value) => `${formatNumber(value)}/s`,
    series: [
      { key: "mds_requests_per_second", label: "Metadata", className: "blue" },
      { key: "ds_requests_per_second", label: "Data", className: "teal" },
    ],
  },
  latency: {
    base: 10, formatValue: (value) => `${formatNumber(value)} ms`,
    series: [
      { key: "mds_p99_ms", label: "Metadata p99", className: "blue" },
      { key: "ds_p99_ms", label: "Data p99", className: "teal" },
      { key: "mds_p50_ms", label: "Metadata p50", className: "blue dashed" },
      { key: "ds_p50_ms", label: "Data p50", className: "teal dashed" },
    ],
  },
};

// The base64 path of the file whose timeline is shown.
let selectedPath = "";

// Keeps a file ID as its digits, because it can exceed the exact range of a number.
const preserveFileId = (key, value, context) => (key === "file_id" ? context?.source ?? String(value) : value);

async function fetchJson(path) {
  const response = await fetch(`/api/${path}`, {
    headers: { Authorization: `Bearer ${location.hash.slice(1)}` }, signal: AbortSignal.timeout(requestTimeoutMs),
  });
  const body = await response.text();
  if (!response.ok) throw new Error(body.trim());
  return JSON.parse(body, preserveFileId);
}

function showError(message) {
  setContent("error", message);
  document.getElementById("error").hidden = !message;
  document.body.classList.toggle("stale", Boolean(message));
}

async function refreshFile() {
  const path = selectedPath;
  if (!path) return;
  try {
    const explanation = await fetchJson(`explanation?path=${encodeURIComponent(path)}`);
    if (path === selectedPath) renderFile(path, explanation);
  } catch (error) {
    if (path === selectedPath) renderFileError(path, error.message);
  }
}

function selectFile(encodedPath) {
  selectedPath = encodedPath;
  refreshFile();
}

async function refreshPage() {
  try {
    const state = await fetchJson("state");
    if (state.status) renderStatus(state.status, state.repair_queue);
    for (const [id, chart] of Object.entries(chartsById)) renderChart(id, state.samples ?? [], chart);
    showError(state.error);
    if (state.error) setHealth("Unreachable", "critical", state.status ? `Showing the state of ${formatClock(state.update_time_ms)}` : "");
    else await refreshFile();
  } catch (error) {
    setHealth("Disconnected", "critical", "");
    showError(`No data from mirrorfs dashboard: ${error.message}`);
  }
  setTimeout(refreshPage, refreshIntervalMs);
}

document.getElementById("file-form").addEventListener("submit", (event) => {
  event.preventDefault();
  selectFile(encodePath(document.getElementById("file-path").value));
});
document.getElementById("repairs").addEventListener("click", (event) => {
  if (event.target instanceof HTMLButtonElement) selectFile(event.target.value);
});
refreshPage();
