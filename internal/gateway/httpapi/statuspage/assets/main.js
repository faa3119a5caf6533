import { createElement } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { renderPlots } from "./plots.js";
import { buildSample, sumValues } from "./samples.js";
import { createShardMaps, describeShard, getShardValue } from "./shards.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_SAMPLE_COUNT = 300;
const HEALTH_LABELS = { warning: "Degraded", critical: "Failing" };
const API_KEY_STORAGE_NAME = "veclog-api-key";

const getElement = (id) => document.getElementById(id);
const content = document.querySelector("main");

let latest = null; // {time, status} of the last successful poll
let samples = [];
let selectedShardIndex = null;

const getSelectedCollection = () => latest.status.collections.find(({ collection }) => collection.name === getElement("collection").value);

function renderHealth(label, problems) {
  getElement("health").textContent = label;
  getElement("health").className = problems[0]?.severity ?? "healthy";
  getElement("problems").replaceChildren(...problems.map(({ severity, cause, consequence }) =>
    createElement("li", { class: severity }, createElement("b", {}, `${severity}: `), cause, createElement("p", {}, consequence))));
}

function renderNodes(nodes) {
  getElement("nodes").replaceChildren(...nodes.map((node) => {
    const state = node.state;
    const memory = node.error ? "" : `${formatBytes(node.memory_bytes)} (${Math.round((100 * node.memory_bytes) / node.memory_limit_bytes)}%)`;
    const cells = [node.name, node.role, node.zone, node.address, state, memory, node.search_kernel];
    return createElement("tr", { class: state }, ...cells.map((text) => createElement("td", {}, text || "–")));
  }));
}

// Replacing the options would close an open menu, so they change only with the names.
function renderCollectionOptions(names) {
  const select = getElement("collection");
  const selectedName = select.value;
  select.hidden = names.length === 0;
  if (names.join() !== [...select.options].map((option) => option.value).join()) {
    select.replaceChildren(...names.map((name) => new Option(name, name, false, name === selectedName)));
  }
}

function renderShardDetail() {
  const selected = getSelectedCollection();
  const shard = selected?.shards[selectedShardIndex];
  const hint = "Point at a shard for its details.";
  getElement("shard-detail").textContent = shard ? describeShard(shard) : selected ? hint : "";
}

function describeCollection({ collection, shards }) {
  const rowCount = formatCount(sumValues(shards, (shard) => getShardValue(shard, "live_row_count")));
  return `${rowCount} rows, ${collection.dimension} dimensions, ${collection.metric}, ${shards.length} shards`;
}

function renderCollection() {
  const selected = getSelectedCollection();
  getElement("collection-summary").textContent = selected ? describeCollection(selected) : "No collections";
  getElement("shard-maps").replaceChildren(...(selected ? createShardMaps(selected) : []));
  renderShardDetail();
}

function renderStatus(status) {
  renderHealth(HEALTH_LABELS[status.problem_details[0]?.severity] ?? "Healthy", status.problem_details);
  getElement("summary").textContent = `Cluster ${status.cluster_id}, ${status.nodes.length} nodes, updated ${new Date().toLocaleTimeString()}`;
  renderPlots(getElement("plots"), samples);
  renderNodes(status.nodes);
  renderCollectionOptions(status.collections.map(({ collection }) => collection.name));
  renderCollection();
  content.hidden = false;
}

async function fetchStatus() {
  const apiKey = sessionStorage.getItem(API_KEY_STORAGE_NAME);
  const headers = apiKey ? { Authorization: `Bearer ${apiKey}` } : {};
  const response = await fetch("v1/status", { headers, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  getElement("login").hidden = response.status !== 401 && response.status !== 403;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function pollStatus() {
  try {
    const current = { status: await fetchStatus(), time: performance.now() / 1000 };
    samples = [...samples, buildSample(latest, current)].slice(-MAX_SAMPLE_COUNT);
    latest = current;
    renderStatus(current.status);
    content.classList.remove("outdated");
  } catch (error) {
    renderHealth("Disconnected", [{ severity: "critical", cause: `the status request failed: ${error.message}`, consequence: "the values below are outdated" }]);
    content.classList.add("outdated");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("collection").addEventListener("change", renderCollection);
getElement("shard-maps").addEventListener("pointerover", (event) => {
  selectedShardIndex = event.target.dataset.shard ?? selectedShardIndex;
  renderShardDetail();
});
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(API_KEY_STORAGE_NAME, getElement("api-key").value.trim());
  event.target.reset();
});
pollStatus();
