import { callAPI, hasAPIKey, removeAPIKey, storeAPIKey } from "./api.js";
import { createElement, createParagraph, getElement, updateChildren } from "./dom.js";
import { STATE_LABELS, formatQuantity } from "./format.js";
import { createErrorList, createIndicators } from "./indicators.js";
import { createLookupError, createLookupResult } from "./lookup.js";
import { HISTORY_SECONDS, MAX_POLL_GAP_SECONDS, buildSample, createPlots } from "./plots.js";
import { Rates } from "./rates.js";
import { buildFragment, getSelection } from "./selection.js";
import { createShardDetail, createShardMaps, findClickedShard } from "./shards.js";
import { createCollectionTable, createNodeTable, sortWorstFirst } from "./tables.js";

const POLL_INTERVAL_MS = 1000;
const MIN_SAMPLE_INTERVAL_SECONDS = 0.7;
// The rates in figures are averages over this time. Those in plots cover one poll.
const RATE_WINDOW_SECONDS = 5;
// An older poll is no baseline for a rate: the tab was suspended, or the link was down.
const MAX_BASELINE_AGE_SECONDS = 30;
const DATA_ELEMENT_IDS = ["indicators", "errors", "collections", "collection", "shard-maps", "shard-detail", "lookup-collection", "lookup", "plots", "nodes"];

const content = document.querySelector("main");
const getTime = () => Date.now() / 1000;

// The latest successful poll as {time, status, selection}, and the recent ones from which rates are derived, oldest first.
let latest = null;
let polls = [];
let samples = [];
// pollError is null unless the latest poll has failed.
let pollError = null;
let pollController = new AbortController();
let lookupController = new AbortController();
// The collection and key of the lookup that is shown.
let lookupSelection = {};
// Set from a change of the URL until its shard is shown.
let isScrollPending = false;

function renderHealth(severity, label, problems) {
  updateChildren(getElement("health"), label);
  getElement("health").className = `badge ${severity}`;
  document.title = `${label} · veclog status`;
  updateChildren(getElement("problems"), problems.map(({ severity, cause, consequence }) =>
    createElement("li", { class: severity },
      createParagraph(createElement("b", {}, `${severity}: `), cause),
      createElement("p", { class: "muted" }, consequence))));
}

// Updates what depends on the time, also while no poll succeeds.
function renderClock() {
  if (!getElement("login").hidden) return;
  const age = getTime() - latest?.time;
  const isOutdated = pollError !== null || age > MAX_POLL_GAP_SECONDS;
  content.classList.toggle("outdated", isOutdated);
  if (isOutdated) {
    renderHealth("warning", pollError ? "Disconnected" : "Waiting", [{
      severity: "warning",
      cause: pollError ? `this page gets no status from its gateway: ${pollError.message}` : "this page is waiting for its gateway",
      consequence: `${latest ? `the values on this page are ${Math.round(age)} s old` : "the state of the cluster is unknown"}; check your link, or open another gateway`,
    }]);
  } else if (latest) {
    const severity = latest.status.problem_details[0]?.severity ?? "healthy";
    renderHealth(severity, STATE_LABELS[severity], latest.status.problem_details);
  }
  if (latest) updateChildren(getElement("plots"), createPlots(samples, getTime()));
}

function renderSelection() {
  const { status, selection: polledSelection } = latest;
  const { collection: name, shard } = getSelection();
  const names = [...new Set([...status.collections.map(({ collection }) => collection.name), name].filter(Boolean))];
  const select = getElement("collection");
  if (names.join() !== [...select.options].map(({ value }) => value).join()) {
    select.replaceChildren(...names.map((optionName) => new Option(optionName, optionName, false, optionName === name)));
  }
  getElement("details").hidden = getElement("find-key").hidden = name === undefined;
  updateChildren(getElement("lookup-collection"), `in ${name}`);

  const selected = status.collections.find(({ collection }) => collection.name === name);
  updateChildren(getElement("shard-maps"), selected?.shard_map ? createShardMaps(selected, shard) : []);
  if (!selected) {
    updateChildren(getElement("shard-detail"), createParagraph(`There is no collection ${JSON.stringify(name)}.`));
  } else if (polledSelection.collection !== name || polledSelection.shard !== shard) {
    updateChildren(getElement("shard-detail"), createParagraph("Loading"));
  } else {
    updateChildren(getElement("shard-detail"), createShardDetail(selected, shard));
    if (isScrollPending) getElement("shard-detail").scrollIntoView({ block: "nearest" });
    isScrollPending = false;
  }
}

function renderStatus() {
  const { status, time } = latest;
  const rates = new Rates(polls.map((poll) => poll.status));
  const selectedName = getSelection().collection;
  const versions = [...new Set(status.nodes.filter(({ state }) => state !== "drained").map(({ version }) => version || "unknown"))];
  updateChildren(getElement("summary"), [
    `Cluster ${status.cluster_id}`, formatQuantity(status.nodes.length, "node"), versions.length === 1 ? `version ${versions[0]}` : `${versions.length} versions`,
    `updated ${new Date(1000 * time).toLocaleTimeString()}`,
  ].join(" · "));
  updateChildren(getElement("indicators"), createIndicators(status, rates));
  updateChildren(getElement("errors"), createErrorList(status, rates));
  updateChildren(getElement("collections"), createCollectionTable(status.collections, rates, selectedName));
  updateChildren(getElement("nodes"), createNodeTable(status));
  content.classList.remove("empty");
  renderSelection();
  getElement("sign-out").hidden = !hasAPIKey();
  // Without a selection, the worst collection becomes the selection, which then stays.
  if (selectedName === undefined && status.collections.length > 0) {
    location.replace(buildFragment({ collection: sortWorstFirst(status.collections, rates)[0].collection.name }));
  }
}

function recordPoll(poll) {
  const elapsedSeconds = poll.time - polls.at(-1)?.time;
  const followsGap = pollError !== null || elapsedSeconds > MAX_POLL_GAP_SECONDS;
  [latest, pollError] = [poll, null];
  // A change of the selection causes an early poll, whose rates would be noise.
  if (Math.abs(elapsedSeconds) < MIN_SAMPLE_INTERVAL_SECONDS && !followsGap) return;
  const isBaseline = ({ time }, index) => poll.time - time < (index === polls.length - 1 ? MAX_BASELINE_AGE_SECONDS : RATE_WINDOW_SECONDS);
  polls = [...polls.filter(isBaseline), poll];
  const sample = buildSample(poll.time, followsGap, poll.status, new Rates(polls.slice(-2).map(({ status }) => status)));
  samples = [...samples.filter(({ time }) => poll.time - time < HISTORY_SECONDS), sample];
}

// Stops polling, and removes all that the previous key has read from the document.
function showSignIn(message) {
  pollController.abort();
  lookupController.abort();
  removeAPIKey();
  for (const id of DATA_ELEMENT_IDS) getElement(id).replaceChildren();
  for (const form of content.querySelectorAll("form")) form.reset();
  [latest, polls, samples, pollError, lookupSelection] = [null, [], [], null, {}];
  renderHealth("idle", "Signed out", []);
  updateChildren(getElement("summary"));
  updateChildren(getElement("login-error"), message);
  content.classList.add("empty");
  getElement("sign-out").hidden = getElement("find-key").hidden = true;
  getElement("login").hidden = false;
  getElement("api-key").focus();
}

async function pollStatus(signal) {
  while (!signal.aborted) {
    const intervalElapsed = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    const { collection, shard } = getSelection();
    try {
      const status = await callAPI("status", { selection: { collection_name: collection, shard } }, signal);
      recordPoll({ time: getTime(), status, selection: { collection, shard } });
      renderStatus();
    } catch (error) {
      if (signal.aborted) return;
      if (error.httpStatus === 401) return showSignIn(hasAPIKey() ? "The API key is not valid." : "");
      if (error.httpStatus === 403 && hasAPIKey()) {
        return showSignIn(`This key cannot read the status: ${error.message}. Use a key that is not limited to collections.`);
      }
      pollError = error;
    }
    renderClock();
    await intervalElapsed;
  }
}

async function lookUpKey(selection) {
  lookupController.abort();
  const { signal } = (lookupController = new AbortController());
  lookupSelection = selection;
  getElement("key").value = selection.key ?? "";
  const isComplete = selection.collection !== undefined && selection.key !== undefined;
  updateChildren(getElement("lookup"), createElement("p", { class: "muted" }, isComplete ? "Loading" : "Shows whether a row exists, and which replicas hold it."));
  if (!isComplete) return;
  try {
    const response = await callAPI(`collections/${encodeURIComponent(selection.collection)}/explain`, { key: selection.key }, signal);
    updateChildren(getElement("lookup"), createLookupResult(selection, response));
  } catch (error) {
    if (!signal.aborted) updateChildren(getElement("lookup"), createLookupError(selection, error));
  }
}

// Makes the page follow the URL, and starts a poll for it at once.
function applySelection() {
  if (!getElement("login").hidden) return;
  const selection = getSelection();
  isScrollPending = selection.shard !== undefined && (selection.shard !== latest?.selection.shard || selection.collection !== latest.selection.collection);
  pollController.abort();
  pollController = new AbortController();
  pollStatus(pollController.signal);
  if (latest) renderStatus();
  getElement("collection").value = selection.collection;
  getElement("shard").value = selection.shard ?? "";
  if (selection.collection !== lookupSelection.collection || selection.key !== lookupSelection.key) lookUpKey(selection);
}

function changeSelection(changes) {
  location.hash = buildFragment(changes);
}

function handleSubmit(formID, handle) {
  getElement(formID).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}

handleSubmit("login", () => {
  storeAPIKey(getElement("api-key").value.trim());
  getElement("login").reset();
  getElement("login").hidden = true;
  renderHealth("idle", "Connecting", []);
  applySelection();
});
handleSubmit("shard-form", () => changeSelection({ shard: getElement("shard").value === "" ? undefined : getElement("shard").valueAsNumber }));
handleSubmit("lookup-form", () => {
  const key = getElement("key").value;
  changeSelection({ key });
  lookUpKey(getSelection());
});
getElement("collection").addEventListener("change", (event) => changeSelection({ collection: event.target.value, shard: undefined }));
getElement("shard-maps").addEventListener("click", (event) => {
  const shard = findClickedShard(event);
  if (shard !== undefined) changeSelection({ shard });
});
getElement("find-key").addEventListener("click", () => getElement("key").focus());
getElement("sign-out").addEventListener("click", () => showSignIn(""));
// Every link changes the selection, whose details may be outside the viewport.
content.addEventListener("click", (event) => {
  if (event.target.matches("a")) getElement("shard-form").scrollIntoView();
});
addEventListener("hashchange", applySelection);
setInterval(renderClock, POLL_INTERVAL_MS);
applySelection();
