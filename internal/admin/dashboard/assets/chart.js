// Plots samples as an SVG line chart. An unknown value is a gap, an outage is shaded, and an event is a vertical line.
import { createElement, setContent } from "./elements.js";
import { escapeName, formatClock } from "./format.js";

const height = 160;
const margin = { left: 72, right: 4, top: 8, bottom: 20 };
const gridIntervalCount = 4;
const minimumSpanMs = 30_000;
const maxPollDurationMs = 3000;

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
export function renderChart(id, { samples, events, interval_ms: intervalMs }, { series, formatValue, base }) {
  if (samples.length === 0) return;
  const width = document.getElementById(id).clientWidth;
  const latest = samples.at(-1);
  const spanMs = Math.max(minimumSpanMs, latest.time_ms - samples[0].time_ms + intervalMs);
  const step = chooseGridStep(Math.max(0, ...samples.flatMap((sample) => series.map(({ getValue }) => getValue(sample) ?? 0))), base);
  // No sample exists for the time in which no dashboard ran.
  const followsPrevious = (index) => index > 0 && samples[index].time_ms - samples[index - 1].time_ms <= intervalMs + maxPollDurationMs;
  const bottom = height - margin.bottom;
  const toX = (timeMs) => width - margin.right - (width - margin.left - margin.right) * (latest.time_ms - timeMs) / spanMs;
  const toY = (value) => bottom - (bottom - margin.top) * value / (step * gridIntervalCount);

  const chart = createShape("svg", { class: "chart", height, role: "img", "aria-label": `Plot of ${id}` });
  for (let index = 0; index <= gridIntervalCount; index++) {
    const y = toY(index * step);
    chart.append(
      createShape("line", { x1: margin.left, x2: width - margin.right, y1: y, y2: y }),
      createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, formatValue(index * step)));
  }
  ["end", "middle", "start"].forEach((anchor, index) => {
    const timeMs = latest.time_ms - index * spanMs / 2;
    chart.append(createShape("text", { x: toX(timeMs), y: height - 4, "text-anchor": anchor }, formatClock(timeMs)));
  });
  samples.forEach((sample, index) => {
    if (!sample.unreachable) return;
    const x = toX(followsPrevious(index) ? samples[index - 1].time_ms : sample.time_ms - intervalMs);
    chart.append(createShape("rect", { x, y: margin.top, width: toX(sample.time_ms) - x, height: bottom - margin.top },
      createShape("title", {}, "The metadata server was unreachable.")));
  });
  for (const event of events.filter(({ time_ms: timeMs }) => timeMs >= latest.time_ms - spanMs)) {
    const x = toX(event.time_ms);
    chart.append(createShape("line", { class: `event ${event.severity}`, x1: x, x2: x, y1: margin.top, y2: bottom },
      createShape("title", {}, `${formatClock(event.time_ms)} ${escapeName(event.text)}`)));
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
  const legend = series.map(({ getValue, label, className }) =>
    createElement("span", className, `${label} `, createElement("b", "", getValue(latest) === null ? "–" : formatValue(getValue(latest)))));
  setContent(id, chart, createElement("div", "legend", ...legend));
}
