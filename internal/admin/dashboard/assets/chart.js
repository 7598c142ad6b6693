// Plots samples as an SVG line chart. An unknown value is a gap, and an outage is shaded.
import { createElement, setContent } from "./elements.js";
import { formatClock } from "./format.js";

const height = 160;
const margin = { left: 72, right: 4, top: 8, bottom: 20 };
const gridIntervalCount = 4;
const minimumSpanMs = 30_000;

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

// Each series has a key of the samples, a label and a className.
export function renderChart(id, samples, { series, formatValue, base }) {
  if (samples.length === 0) return;
  const width = document.getElementById(id).clientWidth;
  const latest = samples.at(-1);
  const spanMs = Math.max(minimumSpanMs, latest.time_ms - samples[0].time_ms);
  const step = chooseGridStep(Math.max(...samples.flatMap((sample) => series.map(({ key }) => sample[key] ?? 0))), base);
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
    if (!sample.unreachable || index === 0) return;
    const x = toX(samples[index - 1].time_ms);
    chart.append(createShape("rect", { x, y: margin.top, width: toX(sample.time_ms) - x, height: bottom - margin.top },
      createShape("title", {}, "The metadata server was unreachable.")));
  });
  for (const { key, className } of series) {
    const commands = samples.map((sample, index) => {
      if (sample[key] === null) return "";
      const point = `${toX(sample.time_ms).toFixed(1)} ${toY(sample[key]).toFixed(1)}`;
      return index > 0 && samples[index - 1][key] !== null ? `L${point}` : `M${point}h0`;
    });
    chart.append(createShape("path", { class: className, d: commands.join("") }));
  }
  const legend = series.map(({ key, label, className }) =>
    createElement("span", className, `${label} `, createElement("b", "", latest[key] === null ? "–" : formatValue(latest[key]))));
  setContent(id, chart, createElement("div", "legend", ...legend));
}
