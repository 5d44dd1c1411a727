import { bytes, count, duration, element, grid, sum } from "./page.js";

/** What is wrong with the cluster, in sentences. */
export function troubles(status) {
  const shards = status.nodes.flatMap((node) => node.shards);
  const served = new Set(shards.filter((shard) => shard.serving).map((shard) => shard.id));
  const unserved = status.routes.filter((route) => !served.has(route.shard)).length;
  return [
    ...(unserved ? [`${unserved} of ${status.routes.length} shards are not served`] : []),
    ...status.silent.map((address) => `${address} is silent`),
    ...status.aside.map((address) => `${address} was slow, and gets no shards for now`),
    ...status.nodes.filter((node) => !node.store_reachable).map((node) => `${node.address} cannot reach the store`),
    ...shards.filter((shard) => shard.problem).map((shard) => `shard ${shard.id}: ${shard.problem}`),
    ...status.nodes.flatMap((node) => node.stalled.oldest).map((stall) => `${stall.what} has stalled: ${stall.cause}`),
  ];
}

export function nodes(status) {
  const rows = status.nodes.toSorted((a, b) => a.address.localeCompare(b.address)).map(({ shards, pool, ...node }) => [
    node.address,
    state(node, status),
    count(sum(shards, "tablets")),
    count(sum(shards, "rows_per_second")),
    bytes(sum(shards, "unmerged_bytes")),
    duration(Math.max(0, ...shards.map((shard) => shard.oldest_unmerged_millis))),
    `${pool.running} of ${pool.workers}`,
    count(pool.triggered + pool.background),
    shards.map(claim),
  ]);
  const silent = status.silent.map((address) => [address, element("span", { class: "bad" }, "silent")]);
  return grid(
    ["Node", "State", "Tablets", "Rows/s", "Unmerged", "Oldest", "Workers", "Queued", "Claims (shard@epoch)"],
    [...rows, ...silent]);
}

function state(node, status) {
  if (!node.store_reachable) return element("span", { class: "bad" }, "no store");
  if (node.draining) return element("span", { class: "second" }, "draining");
  if (status.aside.includes(node.address)) return element("span", { class: "bad" }, "drained");
  return element("span", { class: "good" }, node.address === status.placer ? "up, placer" : "up");
}

function claim(shard) {
  const [look, title] = shard.problem ? ["bad", shard.problem]
    : shard.serving ? ["", `log position ${shard.position}`] : ["second", "being taken over"];
  return element("span", { class: `claim ${look}`, title }, `${shard.id}@${shard.epoch}`);
}
