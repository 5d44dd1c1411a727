import { byId, bytes, count, duration, element, get, grid, note } from "./page.js";

const FIGURES = {
  busiest: ["Written", (each) => `${count(each.rows_per_second)} rows/s, ${bytes(each.bytes_per_second)}/s`],
  slowest: ["Latest checkpoint", (each) => duration(each.checkpoint_millis)],
  stalest: ["Behind", (each) => `${duration(each.behind_millis)}, ${count(each.pending_rows)} rows`],
};

/** Shows the tables and namespaces that stand out. */
export async function showTop() {
  const parts = await get("/v1/top?limit=5").then(lists, (failure) => [note(failure.message)]);
  byId("top").replaceChildren(...parts);
}

function lists({ tables, namespaces, unanswered }) {
  const link = (name) => element("a", { href: `#${encodeURIComponent(name)}` }, name);
  return [
    ...ranking(tables, "tables", link),
    ...ranking(namespaces, "namespaces", (name) => name),
    ...(unanswered.length ? [element("p", { class: "bad" }, `Shards that did not answer: ${unanswered.join(", ")}`)] : []),
  ];
}

const ranking = (ranked, kind, show) => Object.entries(FIGURES).map(([order, [heading, figure]]) => element("div", {},
  element("h2", {}, `The ${order} ${kind}`),
  ranked[order].length ? grid(["Name", heading], ranked[order].map((each) => [show(each.name), figure(each)])) : note("None."),
));
