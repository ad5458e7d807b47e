import { Client } from "../dist/index.js";

const STATUS_TEXTS = { current: "Live", disconnected: "Reconnecting. These results may be out of date." };

function showStatus(status, text = STATUS_TEXTS[status]) {
  const element = document.querySelector("#status");
  element.dataset.status = status;
  element.textContent = text;
}

/** Returns the cell for the value of `key`. */
function addRow(key) {
  const row = document.querySelector("table").insertRow();
  row.appendChild(document.createElement("th")).textContent = key;
  return row.insertCell();
}

async function followResults() {
  const keys = [...new Set(new URLSearchParams(location.search).getAll("key"))];
  if (keys.length === 0) {
    throw new Error("add keys to the URL, such as ?key=results/north&key=results/south");
  }
  const response = await fetch("endpoints.json");
  if (!response.ok) {
    throw new Error(`endpoints.json has the HTTP status ${response.status}`);
  }
  const watch = new Client({ endpoints: await response.json() }).watch(keys);
  const cells = new Map(keys.map((key) => [key, addRow(key)]));
  // A suspended tab is drawn again before its timers run.
  document.addEventListener("visibilitychange", () => showStatus(watch.status));
  for await (const { changes, status } of watch) {
    for (const { key, item } of changes) {
      // A value is text from a publisher. innerHTML would run it.
      cells.get(key).textContent = item ? new TextDecoder().decode(item.value) : "No result";
      cells.get(key).classList.toggle("absent", !item);
    }
    showStatus(status);
  }
}

followResults().catch((error) => showStatus("disconnected", `Cannot show the results: ${error.message}`));
