// Polls the API and refreshes the page.
import { setContent } from "./elements.js";
import { encodePath, formatClock } from "./format.js";
import { renderPeriod } from "./history.js";
import { renderFile, renderFileError, renderStatus, setHealth } from "./panels.js";
import { renderUsage } from "./usage.js";

const refreshIntervalMs = 1000;
const requestTimeoutMs = 5000;
// A long period is large and changes slowly, so it is fetched only this many times for each of its samples.
const fetchesPerSample = 6;
const minimumZoomMs = 10_000;

const spanSelector = document.getElementById("span");

let shownPeriod = null;
let nextPeriodTimeMs = 0;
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

function showError(message, isStale) {
  setContent("error", message);
  document.getElementById("error").hidden = !message;
  document.body.classList.toggle("stale", isStale);
}

// The query of the URL holds the period, so that it survives a reload. Only a zoom has an end.
function getPeriodQuery() {
  const query = new URLSearchParams(location.search);
  if (!query.has("span")) query.set("span", spanSelector.options[0].value);
  return query;
}

function selectPeriod(query) {
  history.replaceState(null, "", `?${query}${location.hash}`);
  spanSelector.value = query.has("end") ? "zoom" : query.get("span");
  nextPeriodTimeMs = 0;
}

async function refreshPeriod() {
  const query = String(getPeriodQuery());
  const period = await fetchJson(`history?${query}`);
  if (query !== String(getPeriodQuery())) return;
  nextPeriodTimeMs = performance.now() + period.interval_ms / fetchesPerSample;
  shownPeriod = period;
  renderPeriod(period);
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
    const periodError = performance.now() >= nextPeriodTimeMs && await refreshPeriod().catch((error) => error.message);
    if (state.status) renderStatus(state);
    renderUsage(state.usage);
    showError(state.error || periodError || state.save_error, Boolean(state.error));
    if (state.error) setHealth("Unreachable", "critical", state.status ? `Showing the state of ${formatClock(state.update_time_ms)}` : "");
    else await refreshFile();
  } catch (error) {
    setHealth("Disconnected", "critical", "");
    showError(`No data from mirrorfs dashboard: ${error.message}`, true);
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
spanSelector.addEventListener("change", () => selectPeriod(new URLSearchParams({ span: spanSelector.value })));
document.addEventListener("zoom", ({ detail: [startMs, endMs] }) => {
  selectPeriod(new URLSearchParams({ span: `${Math.max(endMs - startMs, minimumZoomMs, 2 * shownPeriod.interval_ms)}ms`, end: endMs }));
});
window.addEventListener("resize", () => {
  if (shownPeriod) renderPeriod(shownPeriod);
});
selectPeriod(getPeriodQuery());
refreshPage();
