import { byId, bytes, count, element, get, grid, note } from "./page.js";

const MOST_SHOWN = 20;
const COLUMNS = [
  ["Namespace", (each) => each.name],
  ["Tables", (each) => count(each.tables)],
  ["Held", (each) => bytes(each.bytes_held)],
  ["Rows written", (each) => count(each.rows_written)],
  ["Rows read", (each) => count(each.rows_read)],
  ["Store writes", (each) => count(each.store_writes)],
  ["Store reads", (each) => count(each.store_reads)],
];

/** Shows what the namespaces that cause the most requests hold, and what they have used today. */
export async function showUsage() {
  const parts = await get("/v1/usage").then(table, (failure) => [note(failure.message)]);
  byId("usage").replaceChildren(element("h2", {}, "Usage today, in UTC"), ...parts);
}

function table({ namespaces, unanswered }) {
  const shown = namespaces.toSorted((a, b) => b.store_writes - a.store_writes).slice(0, MOST_SHOWN);
  return [
    grid(COLUMNS.map(([heading]) => heading), shown.map((each) => COLUMNS.map(([, figure]) => figure(each)))),
    ...(namespaces.length > shown.length ? [note(`tidewater usage has ${count(namespaces.length - shown.length)} more.`)] : []),
    ...(unanswered.length ? [element("p", { class: "bad" }, `Shards that did not answer: ${unanswered.join(", ")}`)] : []),
  ];
}
