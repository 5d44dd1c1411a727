import { bytes, count, duration, element } from "./page.js";

const PLOTS = [
  { title: "Ingest", format: count, series: { rows_per_second: "rows/s" } },
  { title: "Backlog", format: bytes, series: { unmerged_bytes: "unmerged" } },
  { title: "Worker pool", format: count, series: { queued: "queued", running: "running" } },
  {
    title: "Checkpoint waits at this node",
    format: duration,
    series: { checkpoint_p99_millis: "p99", checkpoint_p50_millis: "median" },
    dots: true,
  },
];
const COLOURS = ["first", "second"];
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [290, 120, 44, 6, 104];

export const plots = (samples) => PLOTS.map((plot) => card(plot, samples));

function card(plot, samples) {
  const series = Object.entries(plot.series).map(([field, label], index) => ({
    label,
    colour: COLOURS[index],
    points: samples.filter((sample) => field in sample).map((sample) => [sample.at_millis, sample[field]]),
  }));
  const legend = series.map(({ label, colour, points }) =>
    element("span", {}, element("b", { class: colour }, points.length ? plot.format(points.at(-1)[1]) : "–"), ` ${label}`));
  return element("div", { class: "card" },
    element("h2", {}, plot.title), element("div", { class: "legend" }, legend), draw(plot, series, samples));
}

function draw(plot, series, samples) {
  const now = samples.at(-1)?.at_millis ?? 0;
  const span = Math.max(60_000, now - (samples[0]?.at_millis ?? 0));
  const top = roundUp(Math.max(2, ...series.flatMap(({ points }) => points.map(([, value]) => value))));
  const x = (millis) => WIDTH - 3 - ((now - millis) / span) * (WIDTH - 3 - LEFT);
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);
  const step = ([millis, value], index) =>
    plot.dots || index === 0 ? `M${x(millis)} ${y(value)}h0` : `L${x(millis)} ${y(value)}`;
  return element("svg", { class: "plot", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": plot.title },
    [0, top / 2, top].flatMap((value) => [
      element("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
      element("text", { x: LEFT - 5, y: y(value) + 3, "text-anchor": "end" }, plot.format(value)),
    ]),
    element("text", { x: LEFT, y: HEIGHT - 2 }, `${duration(span)} ago`),
    element("text", { x: WIDTH, y: HEIGHT - 2, "text-anchor": "end" }, "now"),
    series.map(({ colour, points }) =>
      element("path", { class: plot.dots ? `${colour} dots` : colour, d: points.map(step).join("") })));
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].map((multiple) => multiple * power).find((round) => round >= value);
}
