// Plots samples as an SVG line chart. An unknown value is a gap, outages and unrecorded times are shaded, and an event is a
// vertical line. The legend shows the sample under the pointer, and a drag dispatches a "zoom" event with its times.
import { createElement, setContent } from "./elements.js";
import { escapeName, formatDateTime } from "./format.js";

const height = 160;
const margin = { left: 72, right: 4, top: 8, bottom: 20 };
const gridIntervalCount = 4;
const minimumSpanMs = 30_000;
const minimumDragWidth = 8;
const maxPollDurationMs = 3000;

// The x coordinates of the pointer and of the start of its drag, by the id of a chart. They outlast a refresh.
const pointerById = new Map();

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// Returns a round distance between grid lines, in powers of base, with which the grid covers maximum.
function chooseGridStep(maximum, base) {
  const leastStep = (maximum || gridIntervalCount) / gridIntervalCount;
  const magnitude = base ** Math.floor(Math.log(leastStep) / Math.log(base));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= leastStep);
}

// Each series has a label, a className and a getValue function, which returns null for an unknown value.
export function renderChart(id, period, options) {
  const { samples, events, gaps, interval_ms: intervalMs, end_ms: endMs } = period;
  // The axis omits the time before the first sample, so that a young cluster's plots are readable.
  const startMs = Math.max(period.start_ms, Math.min(endMs - minimumSpanMs, (samples[0]?.time_ms ?? 0) - intervalMs));
  const { series, formatValue, base } = options;
  const width = document.getElementById(id).clientWidth;
  const plotWidth = width - margin.left - margin.right;
  const spanMs = endMs - startMs;
  const step = chooseGridStep(Math.max(0, ...samples.flatMap((sample) => series.map(({ getValue }) => getValue(sample) ?? 0))), base);
  // No sample exists for the time in which nothing recorded.
  const followsPrevious = (index) => index > 0 && samples[index].time_ms - samples[index - 1].time_ms <= intervalMs + maxPollDurationMs;
  const bottom = height - margin.bottom;
  const toX = (timeMs) => margin.left + plotWidth * Math.max(0, timeMs - startMs) / spanMs;
  const toTime = (x) => Math.round(startMs + spanMs * Math.min(1, Math.max(0, (x - margin.left) / plotWidth)));
  const toY = (value) => bottom - (bottom - margin.top) * value / (step * gridIntervalCount);

  const chart = createShape("svg", { class: "chart", height, role: "img", "aria-label": `Plot of ${id}` });
  for (let index = 0; index <= gridIntervalCount; index++) {
    const y = toY(index * step);
    chart.append(
      createShape("line", { x1: margin.left, x2: width - margin.right, y1: y, y2: y }),
      createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, formatValue(index * step)));
  }
  ["end", "start"].forEach((anchor, index) => {
    const timeMs = endMs - index * spanMs;
    chart.append(createShape("text", { class: "time", x: toX(timeMs), y: height - 4, "text-anchor": anchor }, formatDateTime(timeMs)));
  });
  const shadeRange = (className, fromMs, toMs, title) => chart.append(createShape("rect",
    { class: className, x: toX(fromMs), y: margin.top, width: toX(toMs) - toX(fromMs), height: bottom - margin.top }, createShape("title", {}, title)));
  for (const gap of gaps) shadeRange("unrecorded", gap.start_ms, gap.end_ms, "Not recorded");
  samples.forEach((sample, index) => {
    if (!sample.unreachable) return;
    const wholeSample = { start_ms: followsPrevious(index) ? samples[index - 1].time_ms : sample.time_ms - intervalMs, end_ms: sample.time_ms };
    for (const outage of sample.outages ?? [wholeSample]) shadeRange("outage", outage.start_ms, outage.end_ms, "The metadata server was unreachable.");
  });
  // An event without an exact time has no place on the axis.
  for (const event of events.filter(({ after_ms: afterMs }) => !afterMs)) {
    const x = toX(event.time_ms);
    chart.append(createShape("line", { class: `event ${event.severity}`, x1: x, x2: x, y1: margin.top, y2: bottom },
      createShape("title", {}, `${formatDateTime(event.time_ms)} ${escapeName(event.text)}`)));
  }
  for (const { getValue, className } of series) {
    const values = samples.map(getValue);
    const commands = values.map((value, index) => {
      if (value === null) return "";
      const point = `${toX(samples[index].time_ms).toFixed(1)} ${toY(value).toFixed(1)}`;
      return followsPrevious(index) && values[index - 1] !== null ? `L${point}` : `M${point}h0`;
    });
    chart.append(createShape("path", { class: className, d: commands.join("") }));
  }

  const pointer = pointerById.get(id);
  const shownTimeMs = pointer ? toTime(pointer.x) : endMs;
  const getDistance = (sample) => Math.abs(sample.time_ms - shownTimeMs);
  const [shown] = samples.filter((sample) => getDistance(sample) <= intervalMs + maxPollDurationMs).sort((a, b) => getDistance(a) - getDistance(b));
  if (pointer) {
    const x = toX(shownTimeMs);
    chart.append(
      createShape("line", { class: "cursor", x1: x, x2: x, y1: margin.top, y2: bottom }),
      createShape("text", { class: "cursor", x: margin.left + 4, y: margin.top + 12 }, formatDateTime(shown?.time_ms ?? shownTimeMs)));
    if (pointer.dragX !== undefined) shadeRange("selection", ...listDraggedTimes(pointer, toTime), "Zoom");
  }
  const legend = series.map(({ getValue, label, className }) => {
    const value = shown ? getValue(shown) : null;
    return createElement("span", className, `${label} `, createElement("b", "", value === null ? "–" : formatValue(value)));
  });
  setContent(id, chart, createElement("div", "legend", ...legend));
  trackPointer(id, toTime, () => renderChart(id, period, options));
}

const listDraggedTimes = ({ x, dragX }, toTime) => [toTime(Math.min(x, dragX)), toTime(Math.max(x, dragX))];

// The handlers are on the container, because each refresh replaces the chart.
function trackPointer(id, toTime, renderAgain) {
  const container = document.getElementById(id);
  const getX = (event) => event.clientX - container.getBoundingClientRect().left;
  const setPointer = (pointer) => {
    pointerById.set(id, pointer);
    renderAgain();
  };
  container.onpointermove = (event) => setPointer({ ...pointerById.get(id), x: getX(event) });
  container.onpointerleave = container.onpointercancel = () => setPointer(undefined);
  container.onpointerdown = (event) => {
    container.setPointerCapture(event.pointerId);
    setPointer({ x: getX(event), dragX: getX(event) });
  };
  container.onpointerup = (event) => {
    const pointer = { ...pointerById.get(id), x: getX(event) };
    setPointer({ x: pointer.x });
    if (Math.abs(pointer.x - pointer.dragX) >= minimumDragWidth) {
      container.dispatchEvent(new CustomEvent("zoom", { bubbles: true, detail: listDraggedTimes(pointer, toTime) }));
    }
  };
}
