// Real clusters of three processes on loopback.

import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const runCommand = promisify(execFile);

/** This file runs from dist/test. */
const repositoryRoot = fileURLToPath(new URL("../../../..", import.meta.url));
const waitTimeoutMs = 60_000;
export const sites = ["site-01", "site-02", "site-03"];

/** waitUntil repeats check until it does not throw. */
export async function waitUntil<Result>(check: () => Promise<Result>): Promise<Result> {
  for (const deadline = performance.now() + waitTimeoutMs; ; await sleep(50)) {
    try {
      return await check();
    } catch (error) {
      if (performance.now() > deadline) {
        throw error;
      }
    }
  }
}

/** findFreePorts returns distinct ports that nothing listens on. */
export async function findFreePorts(count: number): Promise<number[]> {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => (server.address() as AddressInfo).port);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return ports;
}

export class Cluster {
  directory = "";
  urls: string[] = [];
  readonly processes: ChildProcess[] = [];

  /** startDev runs `dev` of the Go package at packagePath, without TLS or tokens. */
  async startDev(packagePath: string): Promise<void> {
    await this.#buildBinary(packagePath);
    // The tests count attempts, and an unplanned election would add some.
    const stableLeaderFlags = ["--tuning=election-timeout='10s'", "--tuning=lease='20s'", "--tuning=fixed-placement=true"];
    this.#startProcess("dev", "--sites=3", "--base-port=0", "--data-dir=data", ...stableLeaderFlags);
    const manifest: { nodes: { url: string }[] } = await waitUntil(async () => JSON.parse(await readFile(join(this.directory, "data/cluster.json"), "utf8")));
    this.urls = manifest.nodes.map(({ url }) => url);
  }

  /** startDeployment runs the nodes that `init` configures, with TLS and a token for each of clientNames. */
  async startDeployment(packagePath: string, clientNames: string[]): Promise<void> {
    await this.#buildBinary(packagePath);
    const addresses = (await findFreePorts(2 * sites.length)).map((port) => `127.0.0.1:${port}`);
    const siteTables = sites.map(
      (site, index) => `[[sites]]\nname = "${site}"\nnodes = [{ name = "${site}", client-address = "${addresses[index]}", peer-address = "${addresses[sites.length + index]}" }]\n`,
    );
    await writeFile(join(this.directory, "topology.toml"), `cluster-id = "typescript-test"\n[tuning]\nfixed-placement = true\nelection-timeout = "1s"\n${siteTables.join("")}`);
    await this.runBinary("init", "topology.toml");
    for (const name of clientNames) {
      await this.runBinary("token", "issue", name);
    }
    for (const site of sites) {
      await writeFile(this.getDeploymentPath(`nodes/${site}/clients.toml`), await readFile(this.getDeploymentPath("clients.toml")));
      this.#startProcess("node", "--config", this.getDeploymentPath(`nodes/${site}/node.toml`));
    }
    this.urls = addresses.slice(0, sites.length).map((address) => `https://${address}`);
    await this.bootstrap();
  }

  async bootstrap(): Promise<void> {
    const credentials = ["--ca-file", this.getDeploymentPath("ca.pem"), "--token-file", this.getDeploymentPath("tokens/operator.token")];
    await this.runBinary("bootstrap", `--url=${this.urls[0]}`, ...credentials);
  }

  getDeploymentPath(name: string): string {
    return join(this.directory, "fencetx-deployment", name);
  }

  async runBinary(...commandArguments: string[]): Promise<void> {
    await runCommand(join(this.directory, "binary"), commandArguments, { cwd: this.directory });
  }

  async stopCluster(): Promise<void> {
    await this.#stopProcesses("SIGINT");
    await rm(this.directory, { recursive: true });
  }

  /** restartDeployment kills the nodes of startDeployment and starts them, with or without their data. */
  async restartDeployment(data: "kept" | "deleted"): Promise<void> {
    await this.#stopProcesses("SIGKILL");
    for (const site of sites) {
      if (data === "deleted") {
        await rm(this.getDeploymentPath(`nodes/${site}/data`), { recursive: true, force: true });
      }
      this.#startProcess("node", "--config", this.getDeploymentPath(`nodes/${site}/node.toml`));
    }
    if (data === "deleted") {
      await this.bootstrap();
    }
  }

  async #stopProcesses(signal: NodeJS.Signals): Promise<void> {
    for (const child of this.processes.filter(({ exitCode, signalCode }) => exitCode === null && signalCode === null)) {
      child.kill("SIGCONT");
      child.kill(signal);
      await once(child, "exit");
    }
  }

  async #buildBinary(packagePath: string): Promise<void> {
    this.directory = await mkdtemp(join(tmpdir(), "fencetx-typescript-"));
    await runCommand("go", ["build", "-buildvcs=false", "-o", join(this.directory, "binary"), packagePath], { cwd: repositoryRoot });
  }

  #startProcess(...commandArguments: string[]): void {
    const env = { ...process.env, GOMAXPROCS: "1" };
    this.processes.push(spawn(join(this.directory, "binary"), commandArguments, { cwd: this.directory, env, stdio: "ignore" }));
  }
}
