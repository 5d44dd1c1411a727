import { byId, bytes, count, duration, element, get, grid, note } from "./page.js";

const PAGE = 100;
let latestListing = 0;

/** Shows the first page of the tables that match the search, or adds the page after a name. The node does the search. */
export async function listTables(after) {
  const listing = ++latestListing;
  const query = new URLSearchParams({ containing: byId("search").value.trim(), limit: PAGE, ...(after && { after }) });
  try {
    const page = await get(`/v1/tables?${query}`);
    if (listing !== latestListing) return;
    const links = page.tables.map((name) => element("li", {}, element("a", { href: `#${encodeURIComponent(name)}` }, name)));
    byId("tables")[after ? "append" : "replaceChildren"](...links);
    byId("tables-note").textContent = byId("tables").hasChildNodes() ? "" : "No table matches.";
    byId("more").hidden = !page.next;
    byId("more").onclick = () => listTables(page.next);
  } catch (failure) {
    if (listing === latestListing) byId("tables-note").textContent = failure.message;
  }
}

/** Shows the table named in the address. Each look costs the shard a log write, so it is repeated only on request. */
export async function showTable() {
  const chosen = location.hash;
  const parts = chosen.length > 1
    ? await describe(chosen.slice(1)).catch((failure) => [element("p", { class: "bad" }, failure.message)])
    : [note("Choose a table to see its columns and generations.")];
  if (chosen === location.hash) byId("table").replaceChildren(...parts);
}

async function describe(encodedName) {
  const path = `/v1/tables/${encodeURIComponent(decodeURIComponent(encodedName))}`;
  const measured = get(`${path}/stats`).then(figures, (failure) => element("p", { class: "bad" }, failure.message));
  const { table, tablets } = await get(`${path}/manifest`);
  const { definition, receipt } = table;
  const refresh = element("a", { href: location.hash }, "refresh");
  refresh.onclick = showTable;
  const partitioning = definition.partition_by.length ? `; partitioned by ${definition.partition_by.join(", ")}` : "";
  return [
    element("h2", {}, definition.name, " · ", refresh),
    element("p", {}, columnsOf(definition.schemas.at(-1)) + partitioning),
    note(receipt.snapshot_id ? `Snapshot ${receipt.snapshot_id} in ${receipt.metadata_location}` : "The base table has no rows yet."),
    await measured,
    ...tablets.flatMap(generations),
  ];
}

function figures(stats) {
  const { activity } = stats;
  return grid(["Rows", "Bytes", "Files", "Rate", "Last write", "Freshness"], [[
    stats.rows.toLocaleString("en"),
    bytes(stats.bytes),
    stats.files.toLocaleString("en"),
    `${count(activity.rows_per_second)} rows/s`,
    activity.last_write_millis ? new Date(activity.last_write_millis).toLocaleString() : "–",
    activity.pending_rows ? `${duration(activity.behind_millis)} behind` : "up to date",
  ]]);
}

const columnsOf = (schema) => schema.fields.map(({ name, type }) => `${name} ${type.type ?? type}`).join(", ");

function generations(tablet) {
  const { progress } = tablet;
  const pass = progress ? `; pass ${progress.state}${progress.cause ? `: ${progress.cause}` : ""}` : "";
  const range = (from, to) => (from === to ? `${from}` : `${from}–${to}`);
  const rows = [
    ...tablet.generations.toReversed().map((generation) => [
      `${generation.number}`,
      generation.number === tablet.open_generation ? "open" : "sealed",
      generation.rows.toLocaleString("en"),
      bytes(generation.bytes),
      duration(Math.max(0, Date.now() - generation.opened_at_millis)),
    ]),
    ...(tablet.merged_through > tablet.retired_through
      ? [[range(tablet.retired_through + 1, tablet.merged_through), "merged, to be published"]] : []),
    ...(tablet.retired_through ? [[range(1, tablet.retired_through), "in the base table"]] : []),
  ];
  return [
    element("h3", {}, `Tablet ${tablet.tablet}`),
    note(`Shard ${tablet.shard}, claimed by ${tablet.owner} at epoch ${tablet.epoch}${pass}`),
    rows.length ? grid(["Generation", "State", "Rows", "Size", "Age"], rows) : note("No rows."),
  ];
}
