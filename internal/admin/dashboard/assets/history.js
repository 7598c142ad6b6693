// Renders the plots, the busiest users and the events of the selected period.
import { renderChart } from "./chart.js";
import { createElement, createNote, createTable, setContent } from "./elements.js";
import { escapeName, formatByteRate, formatDateTime, formatDuration, formatNumber, formatRate, formatUser } from "./format.js";

const userClassNames = ["blue", "teal", "warning", "purple", "gray"];
const byteAxis = { base: 2, formatValue: formatByteRate };
const operationAxis = { base: 10, formatValue: formatRate };

const createSeries = (key, label, className) => ({ label, className, getValue: (sample) => sample[key] });

const chartsById = {
  throughput: {
    ...byteAxis,
    series: [
      createSeries("written_bytes_per_second", "Write", "blue"),
      createSeries("read_bytes_per_second", "Read", "teal"),
      createSeries("copied_bytes_per_second", "Repair", "warning"),
    ],
  },
  requests: {
    ...operationAxis,
    series: [createSeries("mds_requests_per_second", "Metadata", "blue"), createSeries("ds_requests_per_second", "Data", "teal")],
  },
  latency: {
    base: 10, formatValue: (value) => `${formatNumber(value)} ms`,
    series: [
      createSeries("mds_p99_ms", "Metadata p99", "blue"),
      createSeries("ds_p99_ms", "Data p99", "teal"),
      createSeries("mds_p50_ms", "Metadata p50", "blue dashed"),
      createSeries("ds_p50_ms", "Data p50", "teal dashed"),
    ],
  },
};

// Makes statement only for the time that was recorded.
function describeAbsence(statement, isAllUnknown, isPartUnknown) {
  if (isAllUnknown) return createNote("Nothing was recorded in this period.");
  return createNote(`${statement} in ${isPartUnknown ? "the recorded part of " : ""}this period.`);
}

function renderUsers(period) {
  const { users } = period;
  const listSeries = (key) => users.map((user, index) => ({
    label: formatUser(user), className: userClassNames[index],
    getValue: (sample) => sample.users && (sample.users.find(({ uid }) => uid === user.uid)?.[key] ?? 0),
  }));
  renderChart("user-throughput", period, { ...byteAxis, series: listSeries("bytes_per_second") });
  renderChart("user-operations", period, { ...operationAxis, series: listSeries("operations_per_second") });
  const rows = users.map((user) => [
    formatUser(user), formatDateTime(user.time_ms), formatRate(user.operations_per_second), formatByteRate(user.bytes_per_second), escapeName(user.client),
  ]);
  const isUnknown = (sample) => !sample.users;
  const note = describeAbsence("No user was active", period.samples.every(isUnknown), period.gaps.length > 0 || period.samples.some(isUnknown));
  setContent("busiest-users", rows.length > 0 ? createTable(["User", "Time", "Operations", "Bytes", "Client"], rows) : note);
}

function formatEventTime(event, startMs) {
  if (!event.after_ms) return formatDateTime(event.time_ms);
  return event.after_ms < startMs ? `before ${formatDateTime(event.time_ms)}` : `${formatDateTime(event.after_ms)} to ${formatDateTime(event.time_ms)}`;
}

function renderEvents({ events, samples, gaps, start_ms: startMs }) {
  const items = events.toReversed().map((event) => createElement("li", event.severity,
    createElement("span", "secondary", formatEventTime(event, startMs)),
    createElement("span", "", escapeName(event.text), " ", createElement("span", "secondary", event.detail ?? ""))));
  setContent("events", items.length > 0 ? createElement("ol", "timeline", ...items) : describeAbsence("No event", samples.length === 0, gaps.length > 0));
}

export function renderPeriod(period) {
  for (const [id, chart] of Object.entries(chartsById)) renderChart(id, period, chart);
  renderUsers(period);
  renderEvents(period);
  const unrecordedMs = period.gaps.reduce((total, gap) => total + gap.end_ms - gap.start_ms, 0);
  setContent("gaps", unrecordedMs > 0 ? `Not recorded: ${formatDuration(unrecordedMs)}` : "");
}
