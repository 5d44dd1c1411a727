import { nodes, troubles } from "./nodes.js";
import { byId, get } from "./page.js";
import { plots } from "./plots.js";
import { listTables, showTable } from "./tables.js";
import { showTop } from "./top.js";
import { showUsage } from "./usage.js";

const REFRESH_MILLIS = 2000;
const TOP_MILLIS = 5000;
const USAGE_MILLIS = 60000;
const TYPING_MILLIS = 200;

function verdict(look, text) {
  Object.assign(byId("verdict"), { className: look, textContent: text });
}

async function refresh() {
  try {
    const status = await get("/v1/status");
    const found = troubles(status);
    const healthy = `Healthy: ${status.routes.length} shards on ${status.nodes.length} ${status.nodes.length === 1 ? "node" : "nodes"}`;
    verdict(found.length ? "bad" : "good", found.join("; ") || healthy);
    byId("nodes").replaceChildren(nodes(status));
    byId("plots").replaceChildren(...plots((await get("/v1/history")).samples));
    byId("sign-in").hidden = true;
  } catch (failure) {
    verdict("bad", failure.code ? failure.message : "This node does not answer.");
    byId("sign-in").hidden = failure.code !== "unauthenticated";
  }
}

async function repeat(show, millis) {
  if (!document.hidden) await show();
  setTimeout(repeat, millis, show, millis);
}

let typing;
byId("search").oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(listTables, TYPING_MILLIS);
};
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  location.reload();
};
window.onhashchange = showTable;

repeat(refresh, REFRESH_MILLIS);
repeat(showTop, TOP_MILLIS);
repeat(showUsage, USAGE_MILLIS);
listTables();
showTable();
