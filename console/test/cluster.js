/** Controls the cluster that ConsoleFixture.java has started, and loads the baskets that all tests share. */
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const { CLUSTER_FILE = "", TOKEN_DIRECTORY = "" } = process.env;
export const TIMEOUT_MS = 60_000;
export const MARKUP_ITEM = '<img src="x">, <b>bold</b>';
export const CATALOG = [
  { code: "4011", name: "Bananas", category: "Fruit", levels: { department: "Produce" } },
  { code: "tea", name: "Thé vert, loose", category: "Drinks", levels: { department: "Grocery" } },
  { code: "jam", category: "Spreads", levels: { department: "Grocery" } },
  { code: "a", name: "Apples", category: "Fruit" },
  { code: "b", name: "Apples", category: "Fruit" },
];

/** @type {{queryUrls: string[], processes: {id: string, url: string, pidFile: string}[]}} */
const cluster = JSON.parse(readFileSync(CLUSTER_FILE, "utf8"));
export const QUERY_URLS = cluster.queryUrls;

/** @param {string} name */
export function readToken(name) {
  return readFileSync(resolve(TOKEN_DIRECTORY, `${name}.token`), "utf8").trim();
}

/** Repeats `operation` until it succeeds or `TIMEOUT_MS` pass. @template T @param {() => Promise<T>} operation */
export async function retryOperation(operation) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleep(100)) {
    try {
      return await operation();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** @returns {Promise<{id: string, url: string}>} */
export function findLeader() {
  return retryOperation(() =>
    Promise.any(
      QUERY_URLS.map(async (url) => {
        const signal = AbortSignal.timeout(2000);
        const { id, leaderId } = await (
          await fetch(`${url}/console/coordinator.json`, { signal })
        ).json();
        assert.equal(id, leaderId);
        return { id, url };
      }),
    ),
  );
}

/** Sends a request with the administrator's token. @param {string} url @param {RequestInit} options */
async function sendRequest(url, options, contentType = "application/json") {
  const headers = {
    Authorization: `Bearer ${readToken("administrator")}`,
    "Content-Type": contentType,
  };
  const response = await fetch(url, { ...options, headers });
  const reply = await response.json();
  assert.equal(response.status, 200, JSON.stringify(reply));
  return reply;
}

/** @param {string} method @param {string} path @param {object} [body] */
export function callLeader(method, path, body) {
  return retryOperation(async () =>
    sendRequest((await findLeader()).url + path, { method, body: JSON.stringify(body) }),
  );
}

/** @param {string} site @param {string} batchId */
function getBatchUrl(site, batchId) {
  const url = cluster.processes.find(({ id }) => id === `${site}-primary`)?.url;
  return `${url}/v1/sites/${site}/batches/${batchId}`;
}

/** @param {string} site @param {string} date @param {[number, string[] | {items: string[], tags?: object, values?: number[]}][]} repeatedBaskets */
export function insertBaskets(site, date, repeatedBaskets, batchId = date) {
  const body = repeatedBaskets
    .map(([count, items]) => `${JSON.stringify(items)}\n`.repeat(count))
    .join("");
  const url = `${getBatchUrl(site, batchId)}?date=${date}`;
  return retryOperation(() => sendRequest(url, { method: "PUT", body }, "application/x-ndjson"));
}

/**
 * Inserts a batch that expires at the end of the test.
 * @param {import("node:test").TestContext} context @param {string} site @param {string} date
 * @param {[number, string[] | {items: string[], tags?: object, values?: number[]}][]} repeatedBaskets
 */
export function insertTemporaryBaskets(context, site, date, repeatedBaskets) {
  const batchId = randomUUID();
  context.after(() =>
    retryOperation(() => sendRequest(getBatchUrl(site, batchId), { method: "DELETE" })),
  );
  return insertBaskets(site, date, repeatedBaskets, batchId);
}

/**
 * Creates a site group that is deleted at the end of the test.
 * @param {import("node:test").TestContext} context @param {string} name @param {string[]} sites
 */
export function createTemporaryGroup(context, name, sites) {
  const path = `/v1/site-groups/${encodeURIComponent(name)}`;
  context.after(() => callLeader("DELETE", path));
  return callLeader("PUT", path, { sites });
}

/** Adds catalog items until the end of the test. @param {import("node:test").TestContext} context @param {object[]} items */
export function extendCatalog(context, items) {
  context.after(() => callLeader("PUT", "/v1/catalog", { items: CATALOG }));
  return callLeader("PUT", "/v1/catalog", { items: [...items, ...CATALOG] });
}

/** @param {string} idPrefix @param {"SIGSTOP" | "SIGCONT" | "SIGKILL"} signal */
export function signalProcesses(idPrefix, signal) {
  for (const { pidFile } of cluster.processes.filter(({ id }) => id.startsWith(idPrefix))) {
    process.kill(parseInt(readFileSync(resolve(dirname(CLUSTER_FILE), pidFile), "utf8")), signal);
  }
}

/**
 * Returns a function that resumes the processes, which also runs at the end of the test.
 * @param {import("node:test").TestContext} context @param {string} idPrefix
 */
export function pauseProcesses(context, idPrefix) {
  const resumeProcesses = () => signalProcesses(idPrefix, "SIGCONT");
  context.after(resumeProcesses);
  signalProcesses(idPrefix, "SIGSTOP");
  return resumeProcesses;
}

/** Is idempotent. The 100 baskets have 6 frequent itemsets at 10%, and 261 at 5%. */
export async function loadData() {
  await insertBaskets("north", "2024-03-04", [
    [30, ["tea", "jam"]],
    [20, ["4011", MARKUP_ITEM]],
  ]);
  await insertBaskets("south", "2024-03-11", [
    [10, ["tea", "jam"]],
    [35, ["jam"]],
    [5, [..."abcdefgh"]],
  ]);
  await callLeader("PUT", "/v1/catalog", { items: CATALOG });
}
