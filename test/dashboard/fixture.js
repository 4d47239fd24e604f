// Starts the real binary and a real browser. CHROMIUM_PATH names the browser if none is on PATH, and
// SCREENSHOT_DIRECTORY, if set, receives screenshots.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

/**
 * @import {Server} from "node:net"
 * @import {Page} from "playwright-core"
 */

function findChromium() {
  const candidates = (process.env.PATH ?? "").split(delimiter).flatMap((directory) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)));
  const path = process.env.CHROMIUM_PATH ?? candidates.find(existsSync);
  if (path === undefined) {
    throw new Error("no chromium is on PATH, and CHROMIUM_PATH is not set");
  }
  return path;
}

export function launchBrowser() {
  return chromium.launch({ executablePath: findChromium(), args: ["--disable-gpu", "--disable-quic"] });
}

const directory = mkdtempSync(join(tmpdir(), "fencetx-dashboard-"));
process.once("exit", () => rmSync(directory, { recursive: true }));
const binaryPath = join(directory, "fencetx");
execFileSync("go", ["build", "-buildvcs=false", "-o", binaryPath, "./cmd/fencetx"], { cwd: join(import.meta.dirname, "../.."), stdio: "inherit" });

/**
 * Reserves a block of 32 ports as the Go tests do: its first port stays bound. The result has the other 31.
 * @returns {Promise<{firstPort: number, reservation: Server}>}
 */
async function reservePorts(blockPort = 18_432) {
  const reservation = createServer().listen(blockPort, "127.0.0.1");
  return once(reservation, "listening").then(() => ({ firstPort: blockPort + 1, reservation }), () => reservePorts(blockPort + 32));
}

/** Runs `fencetx init` and three nodes, with TLS and tokens. A hold needs no renewal for 5 minutes. */
export async function startDeployment() {
  const { firstPort, reservation } = await reservePorts();
  const [siteNames, deploymentPath, topologyPath] = [["rotterdam", "antwerp", "hamburg"], join(directory, "deployment"), join(directory, "topology.toml")];
  writeFileSync(topologyPath, [
    `cluster-id = "secured"\ndeadline = "5m"\nlog-level = "error"`,
    `client-port = ${firstPort}\npeer-port = ${firstPort + 10}\ngrpc-port = ${firstPort + 20}`,
    `[tuning]\nfixed-placement = true\nelection-timeout = "3s"\nlease = "6s"`,
    ...siteNames.map((name) => `[[sites]]\nname = "${name}"\nhosts = ["127.0.0.1"]`),
  ].join("\n"));
  execFileSync(binaryPath, ["init", topologyPath, "--deployment-dir", deploymentPath]);
  const nodes = siteNames.map((name) => spawn(binaryPath, ["node", "--config", join(deploymentPath, "nodes", `${name}-node-1`, "node.toml")],
    { stdio: ["ignore", "ignore", "inherit"], env: { ...process.env, GOMAXPROCS: "2" } }));
  const exits = nodes.map((node) => once(node, "exit"));
  const url = `https://127.0.0.1:${firstPort}`;
  execFileSync(binaryPath, ["bootstrap", "--url", url, "--ca-file", join(deploymentPath, "ca.pem"),
    "--token-file", join(deploymentPath, "tokens", "operator.token")]);
  const readToken = (/** @type {string} */ name) => readFileSync(join(deploymentPath, "tokens", `${name}.token`), "utf8").trim();
  const stopNodes = async () => {
    nodes.forEach((node) => node.kill("SIGKILL"));
    await Promise.all(exits);
    reservation.close();
  };
  return { url, readToken, stopNodes };
}

/**
 * Runs `fencetx dev` and returns the dashboard's URL as the command prints it.
 * @param {string[]} flags
 */
export async function startCluster(...flags) {
  const child = spawn(binaryPath, ["dev", "--base-port", "0", "--data-dir", join(directory, "data"), ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  const stopCluster = async () => {
    child.kill("SIGINT");
    await exit;
  };
  for await (const line of createInterface({ input: child.stdout })) {
    const url = /Dashboard +(\S+)/.exec(line)?.[1];
    if (url !== undefined) {
      return { url, stopCluster };
    }
  }
  await stopCluster();
  throw new Error("dev ended without printing the dashboard's URL");
}

/**
 * @param {Page} page
 * @param {string} name
 */
export async function saveScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true });
  }
}
